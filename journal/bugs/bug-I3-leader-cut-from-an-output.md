# I3. A failover waits while the leading controller is cut off from an output's broker

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [G6](bug-G6-offline-output-and-a-lost-journal-tail.md), in the simulator. The job gave no result in five minutes of the cut. Once the leader was killed, the standby finished the failover, and the counts were right.

## Cause
After such an election the failover must hear from every output, and only the leader asks. It keeps the lead, since it reaches the control log and the workers.

## Fix
The leader probes the partitions that its failovers wait for, and names those that it cannot reach in each record of the control log. A standby probes them too, and claims the log once it has reached one for six failure timeouts (`UnreachedPartitions`).
So an output that is offline for all deposes nobody. Each such claim doubles that controller's next wait, until two calm hours have passed.

The same cut also held up a failover that had a dead worker's results to publish, or a fence to write, with no election at all. Those partitions are named too.

It costs a change of leader, and the ranges are down for about 15 s. The control log's records have a new field, which an earlier build skips. With one controller, or if no one controller reaches all that a failover needs, it still waits for the cut to be mended.

## Test
`CutOffLeaderTest.afterAnElectionInTheJournalTheStandbyReplacesIt` was an expected failure, with no result in five minutes. Its neighbours cover unpublished results, the fence, and an output that is offline for all.

## Attacked
In the simulator, the leader was cut from one output and the other controllers from a second, for ten minutes. They deposed each other at most seven times each, and the counts were right 30 s after the cuts ended.
