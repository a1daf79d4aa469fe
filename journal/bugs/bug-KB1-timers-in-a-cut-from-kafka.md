# KB1. A cut from Kafka made timers pass saved events

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. The job could not reach Kafka for 60 s, while its senders could. It reported 200 of 200 busy devices as silent.

## Cause
After 30 s without a read or an answer, `InputClock` went on by the time of day. The manual stated that as a rule.

## Fix
The patience is deleted; see [the decision](../decisions/only-evidence-moves-the-input-clock.md).

## Test
`TimersAwaitEvidenceTest.inputThatCannotBeReadHoldsAJobsTimerButNotTheEngines`. It replaces a test that asserted the old rule.
