# K19. A worker is left active with no ranges

**Fixed.** Rank 3, broken promise.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
On real processes, one worker had all four ranges after 90 s and the other none, and `status` said "healthy: 2 workers". No answer was wrong.

## Cause
The plan that takes a silent worker's ranges is logged before its fence is written. If the leader dies in between and the worker is heard again, the next leader keeps it.
`JoinsAndLeaves.tick` counts active workers, and not those that own something.

## Fix
Once a new leader has heard from every worker, it plans a rebalance if an active one owns nothing and would get something. It does so only at its takeover, and not if the last plan was an operator's merge.

## Test
`UnfinishedFenceTest.withNoSpareTheWorkerThatComesBackIsGivenItsShareAgain`, in the simulator, which was an expected failure before the fix.

## Attacked
The test fails without the fix. The first reproduction, on real processes, now ends with two ranges on each worker and every count right.
