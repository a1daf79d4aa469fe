# CT9. In a re-keyed stage, `timers().isLate` can be false for a late event

**Open.** It takes `allowingLateness`, and another partition that is behind or quiet.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. An event with a JSON key was 14 s behind its partition's watermark, and its function was told that its time was not late. With a text key it was told that it was.

## Cause
Behind the internal topic, the watermark is the lowest of all partitions. A call's timers answer by the record's own partition (`Rekeying.LateAtSource`) only if the stage has no late topic.

## Test
`TruthfulAnswersTest.soItIsInARekeyedStage` is expected to fail. It passes with text keys.

## A way around it
Ask `context.isLateEvent()`.
