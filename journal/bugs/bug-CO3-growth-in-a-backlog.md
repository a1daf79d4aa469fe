# CO3. An input that grew in a backlog made busy keys look silent

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. A job with event time was 45 s behind when its input gained a partition. It reported 43 of 200 busy devices. A second tester found the same with deadlines, as OD4: 47 of 100 paid orders were reported.

## Cause
An added partition is not read until the old ones have come to the cut. `InputClock` took its empty queue for an outage, and gave up on it after 30 s.

## Fix
The patience is deleted; see [the decision](../decisions/only-evidence-moves-the-input-clock.md).

## Test
`TimersAwaitEvidenceTest.aTimerWaitsForAPartitionThatWasAddedInABacklog`.
