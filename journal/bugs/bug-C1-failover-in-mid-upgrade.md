# C1. The keys of the only upgraded worker stayed down, although spares with the new code were waiting

**Fixed.** Rank 1, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
Four workers had about 150 MB each. One was drained into a worker whose code declared one more state, and that worker was killed. Two workers with the
new code joined as spares, and 200 s later a quarter of the keys still had no owner.

## Cause
The other workers were outdated, so `UpgradeRule` let none of them take the ranges. But the failover was planned as if they could, and the spares were
left out in two ways. A failover with much state is shared among the survivors alone. And a spare stayed in a failover only if the planner had given it a
range, which it need not when an old worker is idle. The plan was found impossible and dropped, at every tick.

## Fix
`JoinsAndLeaves.rehome` no longer shares a failover while any survivor is outdated. When all are, the plan keeps every up-to-date worker that it has
room for, and at least one: a spare, or else a worker that is leaving. If there is none, `status` says that the failover waits for a worker with the newest code.

The cost is that a failover with much state in mid-upgrade falls on fewer workers, and so catches up more slowly. The job can also have one worker
too many for a moment. While no worker with the new code is there, the ranges of an old worker that dies wait too.

## Test
`UpgradeFailoverTest.aSpareWithTheNewCodeTakesOverAlthoughTheOldWorkersCouldShare` and `...AlthoughAnOldWorkerIsIdle` are the two ways in. Without the fix
both wait for the failover in vain. Run again on real processes, the first case failed over by itself, and every answer was right.

## Attacked
A job with joins and windows was moved from the earlier build to this one, on real processes, while nodes of the two could still work together. The only new worker was killed just after a drain, the controller twice, once in the middle of a drain, and then the last old worker.
Every failover went through, and all 109,000 results were those of an undisturbed run. Within this build, an `upgrade` that was killed twice, lost its controller, and was then undone gave all 44,000 results right.
The wait with no new worker at all is [K36](bug-K36-one-way-upgrades.md).
