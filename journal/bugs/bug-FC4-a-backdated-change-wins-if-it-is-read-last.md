# FC4. A backdated change beats a later one if it is read last

**Fixed** at feature level 4. Wrong answer, while the job is healthy.

## How it showed
It was found in an outside test of 809701207. Each row of a re-keyed table got a change that was stamped 60 s back, and 2 s later a sound one in another partition, while all nodes were down. 33 of 100 rows kept the first change. With only the worker away, and the changes 30 ms apart, 32 of 100 did. With sound stamps none did.

## Cause
The fix of [FR5](bug-FR2-a-note-outlives-its-reading.md) keeps a change that is stamped before its own window from losing to a sound one in an overlapping window. The sound one does not lose to it either, so the order of reading decides, as it does on 47b3386f1. That order is evidence in calm, but in a backlog it is a race between partitions.

## Fix
If just one of two changes is stamped before its window, the one whose window ends first now comes first, provided that either was seen to arrive. Within one gap, or one tick of a backlog, the timestamps decide. In calm a window ends at the reading, so this also settles most races between two ranges on their way to the join.

Believing the order of reading only if both were read promptly would have brought FR4 back: there the first change is read in calm, and the backdated one after a restore.

## Test
`OrderOfRowChangesTest.putsABackdatedChangeFirstInAFullStop` and `alsoInABacklogIfTheNextFollowsWithinMilliseconds`, each with a planted bug.
