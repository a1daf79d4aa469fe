# C12. Workers with a longer `failure-timeout` than the controller's are fenced for ever

**Open.** Rank 3, broken promise. Workers whose `failure-timeout` is several times the leading controller's are fenced over and over, and nothing names the cause. Raise it on the controllers first, and lower it on the workers first.

## How it showed
On real processes, with 1.5 s on the controller and 10 s on the workers, healthy workers were fenced 6 to 10 times in 20 s. Between two fences the job was called healthy. No answer was wrong.

## Cause
`Settings.heartbeatInterval` is a sixth of the worker's own timeout, and `Admissions` does not compare the two.

## Fix
Nothing has been tried yet. Send the leader's timeout with the admission and beat by the shorter one, or refuse the worker with both values named.

## Test
`UnequalTimeoutsTest.workersWithALongerTimeoutAreNotFencedOverAndOver`, in the simulator, is expected to fail: nine workers have 41 terms in a minute. Its control, with a shorter timeout, passes.
