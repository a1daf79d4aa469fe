# Z14. A job started on an unfinished copy that had been made for another savepoint

**Fixed.** Rank 2, lost data.

## How it showed
It was found by a reviewer, in an attack on [Q2](bug-Q2-unfinished-copy-waived.md). In the simulator a stopped job had two savepoints, with the same offsets. A copy of the unread input was begun for one and never finished, and a job started on that topic from the other.
The records that had not been copied would never have been processed. A savepoint and the import of its edited export are such a pair too.

## Cause
The note of an unfinished copy was looked for only under the savepoint that the job starts from.

## Fix
It is looked for under every savepoint in the store, by the topic's id. That costs one listing for each input that is read afresh.
A savepoint with such a note is deleted only by force. A savepoint in another store is not seen.

## Test
`StopAtSavepointTest.anUnfinishedCopyIsRefusedWhicheverSavepointItWasMadeFor`. The job started without the fix.

## Attacked
Deleting the first savepoint took its note away with no word of it, and nothing then kept a job from the unfinished topic. `savepoint delete` now refuses, and names the note.
`CatalogTest.aDeletionDoesNotTakeTheNoteOfAnUnfinishedCopyAwayInSilence` fails without that. Two stores were not tried.
