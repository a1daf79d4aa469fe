# CN1. `rescale --wait` can exit with 0 in mid-move

**Open.** A script may then switch off machines that still hold state. `drain --wait` does the same.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A late worker joined a growth, and the command exited 20 s before the last range had landed. When a worker died in a shrink, it exited 44 s early.

## Cause
`Planning.follow` returns at any later plan, also one that only carries the same order on, and the exit code is then that of success.

## Test
`WaitForAPlanTest.alsoIfALateWorkerCausesAnotherPlan` is expected to fail. It passes with one plan.

## A way around it
Add `--json`, and go on only if `finished` is true. Otherwise wait until `status` shows a finished plan.
