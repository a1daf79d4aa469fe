# CM4. A rescale while an output had too few replicas got the old owners fenced

**Fixed.** Rank 4, broken promise. It cost a failover, and no result.

## How it showed
Found in an outside test of d85756c7. An output needed both its replicas, and one broker stopped. When the job grew, both old workers were fenced, and the controller then met the same `NOT_ENOUGH_REPLICAS`.

## Cause
The controller tests a stuck output with a read, which succeeded. The worker reported the leader's answer as if it had had none, so it seemed to be the only one who could not get through.

## Fix
A leader's answer that its followers are too few or too slow is a fault of its own, `UNREPLICATED`. The worker reports it as a refusal that anybody would meet. The batch still counts as perhaps written.

**Cost.** None.

## A follower that dies
[The release checks of 0.3](../runs/release-checks-of-0.3.md) killed that broker instead of stopping it. Both old owners were fenced in two of two runs, and also on 9d552cb60. By reading, the worker's search for its last batch waits for replication, and `ProducerSearch.awaitReplication` then answers `UNAVAILABLE`. `PartitionPublisher.searchFrom` takes that for trouble of its own. It now answers `UNREPLICATED`, and so does the simulator.

## Test
`StalledPartitionTest.norForOneWhoseFollowerHasDied` has the follower that dies.

`StalledPartitionTest.nobodyIsFencedForAPartitionThatHasTooFewReplicas`, with a planted bug. The simulator has that fault now.
