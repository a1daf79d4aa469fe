# K19. A worker is left active with no ranges

**Open.** Rank 3, broken promise. If the leading controller dies within a failover and there is no spare, a worker can stay active with no ranges while the job is called healthy. Run `tidewater repartition rebalance`.

## How it showed
On real processes, one worker had all four ranges after 90 s and the other none, and `status` said "healthy: 2 workers". No answer was wrong.

## Cause
The plan that takes a silent worker's ranges is logged before its fence is written. If the leader dies in between and the worker is heard again, the next leader keeps it.
`JoinsAndLeaves.tick` counts active workers, and not those that own something.

## Fix
Nothing has been tried yet. When all have reported and an active worker owns nothing, plan a rebalance. Or log the decision to fence with the plan.

## Test
`UnfinishedFenceWithNoSpareTest`, in the simulator, is expected to fail. The worker has no range ten minutes after the last fault.
