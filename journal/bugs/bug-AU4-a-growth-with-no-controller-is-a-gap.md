# AU4. An input that grows while no controller runs is in a gap, although its worker runs

**Open.** Lookups of the new partitions go by timestamps, so a slow sender misses changes.

## How it showed
It was found in an outside audit of 47b3386f1. The check of twins had been told to excuse it (cb527ca06). In the test below, a sender that is 3 s slow gets the prices of 3 s before.

## Cause
A range stands still at a growth until a leader has logged it, and meanwhile nobody notes the ends of the new partitions. The worker could.

## Test
`GapsInTheTicksTest.norIfOnlyTheWorkerRuns` is expected to fail. It passes if the controllers run.

## A way around it
Leave a controller running while you add partitions.
