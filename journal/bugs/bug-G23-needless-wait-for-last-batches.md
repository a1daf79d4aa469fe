# G23. A failover waited for a worker that was known to be gone, and afresh under each leader

**Fixed.** Rank 3, outage.

## How it showed
Both were found by a reviewer, in an attack on [E6](bug-E6-lost-commits-results-arrive-late.md), in the simulator. A worker was killed while its journal had no leader, and its address went silent a second later, as a container's does. The failover waited until its stamps were too old, which is five minutes on real Kafka.
And each new leader began that wait again, so it never ended while leaders changed more often than that.

## Cause
The wait took only what it saw itself, from when this leader's fence was in the journal.

## Fix
There is no wait if the worker's address had refused a connection since it was last heard. A later leader asks Kafka whether the term's first fence is older than the whole wait. That costs one request every eight heartbeats, while it waits.

## Test
`LostTailsTest.aWorkerThatWasSeenToExitIsNotWaitedForOnceItsAddressHasGoneSilent` and `aNewLeaderDoesNotBeginTheWaitForAVanishedWorkerAgain` fail without the fix.
On real processes, the first case was then served 5 s after the broker was back. In the second, the controller was restarted after 120 s and after 220 s, and the job went on after 304 s.
