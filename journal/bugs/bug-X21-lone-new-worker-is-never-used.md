# X21. A job that was short of workers did not use its only one with new code

**Fixed.** Rank 3, broken promise.

## How it showed
Found by a reviewer who attacked the fix of [K36](bug-K36-one-way-upgrades.md).
One spare has code that adds a state. A rescale by one never ends. If an old worker dies instead, the job stays one short for good, although the spare is well. That breaks PR54, by which a rescale ends with that many workers and missing ones are used as they join.

## Cause
The rule of [K36](bug-K36-one-way-upgrades.md) held such a spare back wherever spares are chosen.

## Fix
It is held back only while the job has all the workers that it wants. So a `drain` into it is still refused, and a job that uses all workers does not grow by it.
A rescale, a scaling policy, a failover and a stopping worker use it. The cost is that K36 can again follow from one new worker's death, but only after the job has lost or asked for another.

## Test
`UpgradeFailoverTest.butItTakesThePlaceOfAnOldWorkerThatDies` and `andARescaleThatNeedsItEndsWithAllItsWorkers` fail without the fix.
