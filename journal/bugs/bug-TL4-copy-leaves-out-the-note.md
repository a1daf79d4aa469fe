# TL4. `savepoint copy` left out the note of `copy-unread`

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of the fixes for table loads. A job that started from the copy in a second store loaded its moved table anew, and 100 orders got no row.

## Cause
Only a note in the first store said that the new topic goes on where the old was left.

## Fix
`savepoint copy` carries the notes, also when it is run again.

## Test
`SavepointCopyTest.aCopyAlsoSaysWhichTopicsHaveItsUnreadRecords`.
