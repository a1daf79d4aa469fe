# TC4. A join did not wait for its table if the stream first passed a function or a window

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the core, who had written none of the code. A job began, its table got 300,000 rows, and then the stream got its first 1,000 orders.
With a `process` before the join, 567 and 704 of them found no row in two runs, and the job was healthy. Without it, all found their row.

## Cause
The fix of [K39](bug-K39-join-before-its-table.md) takes the table's end when the stream's stage first has work. Any stage that might have timers counted as having work at once, and every `process`, window and time to live makes such a stage.
So the end was taken while the table was empty, and the wait was spent.

## Fix
A waiting range now looks whether one of its timers is really due, and says so in its status. The leader goes by that and by the lag. No format changes.
The first timer of a job from a savepoint now waits for a heartbeat, and for the rows that the table has by then.

## Test
`TableLoadWithTimersTest.theStreamWaitsForRowsThatCameAfterTheJobBegan` and `soItDoesInAJobFromASavepointWhoseTimersAreNotDue` fail without the fix. `aTimerFromASavepointFiresThoughTheStreamHasNoInput` checks that the wait still ends.

## Attacked
A new tester, on real processes, put a change of key, idleness and a function before the join, and no order of 1,000 lacked its row. A silent stream that waited stalled neither later windows, nor a chained join, nor a savepoint, and a restored timer fired. The first case now has no order without its row.
