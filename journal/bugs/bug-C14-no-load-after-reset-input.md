# C14. After `reset-input` on a re-created topic, the load policy sees no load

**Fixed.** Rank 3, broken promise.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
A unit test of the counter shows it. The effect on the job was only read: after 20 calm minutes `LoadPolicy` would shrink it to its least size, and grow it only by its backlog.

## Cause
`Arrivals.observe` keeps the highest end that it has seen for each partition, until the leader changes.

## Fix
`Autopilot` shows `Arrivals` each input's topic id and resets, and `Arrivals` forgets the ends that it has seen when those change. One second's arrivals go uncounted.

## Test
`LoadPolicyTest.countsArrivalsAgainAfterTheInputWasCreatedAgain`, which was an expected failure before the fix. It now also tells `Arrivals` of the new topic.

## Attacked
The test is the first reproduction, and fails if `Arrivals` keeps its ends. That `Autopilot` shows it the inputs was only read.
That test went with `Arrivals`, when [the policy](../decisions/autoscaling.md#sizing-by-the-busy-share) stopped counting offsets.
