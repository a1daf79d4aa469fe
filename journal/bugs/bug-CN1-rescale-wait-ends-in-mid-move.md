# CN1. `rescale --wait` can exit with 0 in mid-move

**Fixed.** A script may then switch off machines that still hold state. `drain --wait` does the same.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A late worker joined a growth, and the command exited 20 s before the last range had landed. When a worker died in a shrink, it exited 44 s early.

## Cause
`Planning.follow` returns at any later plan, also one that only carries the same order on, and the exit code is then that of success.

## Fix
The command follows later plans until one has finished, since each inherits what was on its way. A `rescale` fails with 1 if a later plan wants another size. So does a drain whose worker has been called back, which our first fix missed (FK4).

## Test
`WaitForAPlanTest.alsoIfALateWorkerCausesAnotherPlan`, `itFailsIfAnotherOrderHasChangedTheSize` and `aDrainFailsIfItsWorkerIsCalledBack`.
