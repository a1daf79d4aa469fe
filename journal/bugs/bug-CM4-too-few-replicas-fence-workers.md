# CM4. A rescale while an output had too few replicas got the old owners fenced

**Fixed.** Rank 4, broken promise.

## How it showed
Found in an outside test of d85756c7. An output needed both its replicas, and one broker stopped. When the job grew, both old workers were fenced, and the controller then met the same `NOT_ENOUGH_REPLICAS`.

## Cause
The controller tests a stuck output with a read, which succeeded. The worker reported the leader's answer as if it had had none, so it seemed to be the only one who could not get through.

## Fix
A leader's answer that its followers are too few or too slow is a fault of its own, `UNREPLICATED`. The worker reports it as a refusal that anybody would meet. The batch still counts as perhaps written.

**Cost.** None.

## Test
`StalledPartitionTest.nobodyIsFencedForAPartitionThatHasTooFewReplicas`, with a planted bug. The simulator has that fault now.
