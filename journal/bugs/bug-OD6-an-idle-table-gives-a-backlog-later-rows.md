# OD6. Behind an idle partition, a backlog sees later broadcast rows

**Fixed**, apart from [OD6b](bug-OD6b-a-brief-outage-behind-an-idle-partition.md). Results get the prices of the time at which the worker came back. The job is healthy, and a controller ran throughout.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A `joinAsOf` had a quiet table with `idleAfter`, as the manual advises, and a broadcast table priced its results. After a worker's absence of 40 s, all 2,022 results had later prices, by up to 92 s. In calm they were 2 s late at most.

## Cause
When idleness raises a watermark, `PartitionTurns.onRaise` gives the whole rise the cut of the present. A job that keeps up makes that rise in many steps, each with the cut of its own time. The ticks still have those cuts. A window behind an idle partition takes the same path.

## Fix
A rise that is overdue takes its steps from the ticks (`CutChanges`). Each part of it gets the cut of the time at which a job that kept up would have made it (`IdleSchedule`). In a gap the table's timestamps decide, as for an overdue timer in processing time. The first attempt read the ticks in the order of their topic, and was a second late: two that are written together can change places.

That was not enough. The idle partition's progress had long passed those times, so the stage behind it had released the whole backlog, and a timer sees no less than its range's records. The progress now stops where the partition would have gone idle, until the rise is made.

## Cost
A new owner waits `idleAfter` before it calls a partition idle, and longer after an outage. Windows and `joinAsOf` always waited for that. If the table is changing, so do the other records of a stage with timers behind that partition, and a savepoint. That is only if the range was away or behind for longer than both `idleAfter` and 15 s, and it can then last 45 s or one more `idleAfter`. The first fix held the progress [after every move](bug-FL1b-a-move-waits-for-idleness.md).

## Test
`LaterPricesInABacklogTest.norInABacklog` and the tests after it. On real processes, the worst of 2,024 results is now 0.2 s later.
