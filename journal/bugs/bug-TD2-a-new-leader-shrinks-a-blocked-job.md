# TD2. A new leader's autoscaler shrank a blocked job to the workers that were alive

**Fixed.** No answer was wrong.

## How it showed
It was found in an outside test of d566e0a1f, on real processes. A job of three workers had a blocked range. Two workers and the controller died together. One window after the controller was back, the job wanted one worker, and the other two returned as spares.

## Cause
The fix of [RP6a](bug-RP6a-a-blocked-job-keeps-its-wish.md) stops asking for machines that never came, and still wants those that have failed. Which had come was known only in the leader's memory.

## Fix
A new leader assumes that all had come. The cost is that it keeps asking for the machines that its predecessor wished for, until the job is no longer blocked.

## Test
`LoadPolicyTest.aNewLeaderStillWantsTheWorkersOfABlockedJobThatFailedBeforeItsTime`.
