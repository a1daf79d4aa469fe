# CX4. A drain gave ranges to a worker that had had SIGTERM

**Fixed.** One plan takes the ranges of both workers. If no other worker would be left, the drain is refused.

## How it showed
A tester found it by reading. In the simulator, a drain just after another worker's SIGTERM needed a second plan to empty that worker. With two workers, it gave everything to the one that was stopping, and released the other.

## Cause
A worker that is stopping stays active for a moment, so that several stops make one plan. `Proposer.drain` planned over all active workers.

## Fix
The drain leaves out those that are stopping, and takes a spare for each. They still count as wanted, as after any SIGTERM.
[CX6](bug-CX6-rebalance-onto-a-stopping-worker.md) does the same for `rebalance` and `split`.

**Cost.** One pass over the workers for each drain.

## Test
`DrainBesideAStopTest`. All four cases fail without the fix.
