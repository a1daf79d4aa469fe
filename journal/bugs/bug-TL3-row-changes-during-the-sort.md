# TL3. A row that changed while a grown table was sorted was missing for earlier events

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of the fixes for table loads. 100 orders were sent during the sort, and their rows changed just afterwards. All got no row, on d85756c7 too.

## Cause
The sort left out a row that any later record replaced, even one from after the load's start.

## Fix
It leaves a row out only if that was replaced before the job was created.

## Test
`DeletedRowsTest.givesAnEventARowThatChangesWhileAGrownTableIsSorted`.
