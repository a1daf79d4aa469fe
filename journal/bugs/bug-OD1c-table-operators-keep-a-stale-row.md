# OD1c. A join of two tables, or a ranking of one, keeps a stale row for good

**Fixed** at feature level 4. It takes a backlog, and a table that is behind a `keyBy` or whose keys have several spellings. The job is healthy.

## How it showed
It was found by reading the code, in the search for other places with OD1b's mistake. In the simulator, 20 rows each changed twice, 3 s apart, while the worker was away. Some of the results then ended on the first change.

## Cause
A row's changes lie in several partitions, and a backlog delivers one partition after the other. These operators take the last change that reaches them for the row, as a stream's `join` did before [OD1b](bug-OD1b-a-rekeyed-table-keeps-a-stale-row.md) was fixed. They do not ask `RowOrder`.

## Fix
These stages now count as joins for their senders, so each change brings its mark and its window. `LatestRows` asks `RowOrder` about it, and leaves out one that has been overtaken; see [the decision](../decisions/the-order-of-a-rows-changes.md#the-other-operators).

## Test
`StaleRowsInTableOperatorsTest`, for both sides of both kinds of join and for the ranking, with three planted bugs. `JoinSpellingsTest.norInAJoinOfTwoTables` shows that nothing stays of a deleted row.
