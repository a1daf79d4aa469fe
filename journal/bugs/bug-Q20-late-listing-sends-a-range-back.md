# Q20. A late listing sent a sound range on its way back

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [Q8](bug-Q8-replica-under-a-running-worker.md), and was in no release. In the simulator the leader's listings lacked the newest runs, while a move took longer than three of them.
The new owner ended its term, although the store had every run. No answer was wrong. That worker's other ranges then move too, so with large state one such failover could have caused the next.

## Cause
An owner took the leader's word that a run was lost, and looked only at its own disk.

## Fix
It first asks its own store, and goes back only if that lacks the run too. If the store does not answer, it waits for the next listing. That costs one request for each run that it lacks, from the third listing on.

## Test
`WayBackTest.aLeaderWhoseListingsAreLateSendsNoSoundRangeBack`. The term ended without the fix.
