# BK1. A job from a savepoint joined its backlog with later rows

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of d85756c7. Fifty orders were sent after a savepoint, and then their plan changed. All got the later plan if the records that had been read had expired, or after `copy-unread`.

## Cause
`LoadedTables` took a stream for begun only if a saved offset was past its topic's present start. Otherwise the table was loaded again, and the backlog counted as a backfill.

## Fix
`InputPast` records whether a stream has begun and when its table's load began, in the control log, savepoints and exports. See [the decision](../decisions/the-past-of-a-table.md).
`copy-unread` leaves a note in the store, so a table that it has moved goes on too. The age of a table's unread records now also survives an export and a change of the number of partitions.

A savepoint from below level 2 has no record. If its offsets are all at or before the topic's start, a stream that had been read and has expired looks like one that was created on a trimmed topic and never read.
The two need opposite answers, so that case is judged as before.

**Cost.** Four cases of `RestoredJoinTest` fail without the fix, and two hold the loads that must still happen. `ImportTest` has the round trip of an export.

## Test
About 30 bytes for each stage of a join, whatever the number of workers. One more listing of the store for each stage that starts on another topic.
