# AU4. An input that grows while no controller runs is in a gap, although its worker runs

**Fixed** from feature level 4. Lookups of the new partitions went by timestamps, so a slow sender missed changes.

## How it showed
It was found in an outside audit of 47b3386f1. The check of twins had been told to excuse it (cb527ca06). In the test below, a sender that is 3 s slow gets the prices of 3 s before.

## Cause
A range stands still at a growth until a leader has logged it, and meanwhile nobody notes the ends of the new partitions. The worker could.

## Fix
A worker that has seen the growth and hears no leader writes ticks itself (`StandInTicker`). Only the workers of the input's first partition do, since a whole fleet would flood the topic. What a new partition takes before their first tick, or while they are away too, is a gap that `status` names.

## Test
`GapsInTheTicksTest.norIfOnlyTheWorkerRuns`.
