# KN4. After a pause, a broadcast table prices events by a later change

**Fixed.** An event in a backlog sees a broadcast table as it was when the event was sent. If that row is in doubt or gone, the job asks.

## How it showed
Found in an outside test of d85756c7. A worker was paused, and 20 of 20 events got a price that was sent 3 s after them.

## Cause
A worker kept no earlier version of a row, and a call had no time to choose one by.

## Fix
Workers keep each table's recent changes, a call that is behind sees those up to its source's timestamp, and commits record how far the calls have come.
[The decision](../decisions/the-time-of-a-broadcast-lookup.md) has the options, the costs and what is still approximate.
An earlier attempt, with stored versions and a lookup as of the event's time, was undone after an outside test found six regressions in it.

## Test
`BroadcastKeysTest.aBacklogSeesTheRowsOfItsTime` failed before. `BroadcastBacklogTest` and `BroadcastStagesTest` compare calm with a pause, a failover, a restart and a restore.
`BroadcastBusyTableTest` shows that short faults raise no question.
