# CX6. `rebalance` and `split` planned over workers that had had SIGTERM

**Fixed.** Their plan also empties such a worker, as a drain's does.

## How it showed
The fix of [CX4](bug-CX4-drain-into-a-stopping-worker.md) left this. In the simulator, a second plan followed the order, so keys could move twice.

## Cause
A worker that is stopping stays active for a moment, and both orders planned over all active workers. The relief of hot ranges was suspected too, but `Autoscaler.relieve` already waits while one is stopping.

## Fix
`drain`, `rebalance` and `split` get their workers from `Candidates.goingOnWithout`. They are refused if nobody would be left. A split of a range whose own worker is stopping is refused until that range has moved. `merge` still goes by where the bytes are.

**Cost.** One pass over the workers for each order.

## Test
`DrainBesideAStopTest.anotherOrderAlsoEmptiesTheWorkerThatIsStopping`. All four cases fail without the fix.
