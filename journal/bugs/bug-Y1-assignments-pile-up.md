# Y1. Assignments piled up in the leader while the control log took no writes

**Fixed.** Rank 3, outage.

## How it showed
First suspected by an outside tester of `6bfbb9f`, who left it as an unproved lead.
It was found by reading, and the simulator confirms it. A decision was made while the control log was offline. For as long as that lasted, the leader kept one more assignment in memory for each heartbeat of each worker that the decision concerned.

## Cause
A worker that is behind is sent its assignment again, and `Assignments.send` holds each one back until the log has all decisions. Answers to joins, evictions and requests about savepoints waited in the same queue with no limit.

## Fix
No assignment is built for a worker while one that is new enough is waiting. Once 10,000 effects wait, the leader ignores joins, puts off evictions and declines requests about savepoints, all of which are repeated.

## Test
`WaitingAssignmentsTest` counts the assignments that leave when the log is back after ten minutes. It counted 4,809 without the fix, and allows 50.

## Attacked
`noMoreThanTenThousandAnswersWaitForTheControlLog` was added. Without the limit, 36,000 answers waited. With it, a worker still joins once the log is back.
