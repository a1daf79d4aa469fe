# K43. A sick worker keeps its ranges

**Fixed.** Rank 3, outage.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and the simulator confirms the case of a full disk. After a quarter of an hour the worker was still active beside four spares, and `status` said
"cannot take a snapshot: ... no space left on device". That load was too small to reach the limit at which a worker stops.
A worker with no way to Kafka is [F8](bug-F8-work-for-a-worker-that-is-cut-off.md). The same report names a worker that is always busy, which has not been tried.

## Cause
The controller replaces a worker only if it is silent or cannot commit. A problem that a worker reports is shown, and leads to no plan.

## Fix
A worker reports a fault of its own: that it cannot look for the store's marker, or that its disk refuses a trial file as large as the one that it last refused (`DiskWatch`). `SickWorkers` fences an active worker whose fault has lasted for twenty failure timeouts,
if a spare has been sound for as long, or if its ranges wait and another active worker has been. It is fenced and not drained, because a drained worker exits. It joins again, and gets no ranges until the fault has gone.

Nobody is fenced for this while the store lacks a file, since a sick worker's disk may have the last copy. Snapshots that it could not save are in the journal. State that is too large for every disk would go from one worker to the next, so each replacement doubles the pause before another, up to 16 minutes.

The cost is one failover. A store that answers a worker's reads but refuses its uploads is only reported, as before. So is a worker that is always busy: that is load, and `rescale` or `rebalance` is the remedy.

## Test
In `SickMembersTest`, `aWorkerWithAFullDiskGivesItsRangesToASpare` was an expected failure before the fix. Three more tests cover the worker's return, an active worker that loses the store, and a store that is down for all.

## Attacked
`aWorkerThatHasTheLastCopyOfARunIsNotFencedForLosingTheStore` was added, and fails without the guard for a store that lacks a file. By reading, a trial file that a crash leaves behind is not taken for a run, nor for a stranger's file.
