# C12. Workers with a longer `failure-timeout` than the controller's are fenced for ever

**Fixed.** Rank 3, broken promise.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
On real processes, with 1.5 s on the controller and 10 s on the workers, healthy workers were fenced 6 to 10 times in 20 s. Between two fences the job was called healthy. No answer was wrong.

## Cause
`Settings.heartbeatInterval` is a sixth of the worker's own timeout, and `Admissions` does not compare the two.

## Fix
A worker names its `failure-timeout` when it asks to join. The leader logs it with the admission, and waits for that worker for the longer of the two. That also covers the thread that speaks for a busy worker, and the next leader.

It adds a field to the join and to the control log, which an older controller drops. A worker with a long timeout is failed over as late as that timeout says.

## Test
`UnequalTimeoutsTest.workersWithALongerTimeoutAreNotFencedOverAndOver`, which was an expected failure before the fix, and `theNextLeaderWaitsAsLongForThem`.
On real processes, the first reproduction now has no fence in 20 s.

## Attacked
Both tests fail when the leader ignores the worker's timeout.
