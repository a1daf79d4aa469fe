# OD1b. A table behind a `keyBy` keeps a stale row for good

**Fixed** at feature level 4. After a backlog, or a new job's first load, a `join` can go on giving a row that was replaced. The job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A table was made by `keyBy(...).asTable()`, and its rows changed 3 s apart. After a worker's absence of 10 s, 8 to 13 of 100 rows were stale. After a first load with no fault, 13 to 32 were. 9d552cb60 fails too.

## Cause
A row's changes come from several partitions, and a backlog delivers one partition after the other. `AlignedJoin.take` makes the last change that reaches it the row, even where `RowHistory.add` sees that it is out of order. [OD2](bug-OD2-two-writers-leave-a-stale-row.md) has the same cause.

## Fix
`RowOrder` orders the changes of every table that has no state before it; see [the decision](../decisions/the-order-of-a-rows-changes.md).

## Test
`OrderOfRowChangesTest.ATableBehindAKeyBy` and `APartitionThatTwoWorkersRead`.
