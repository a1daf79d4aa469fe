# CT9. In a re-keyed stage, `timers().isLate` can be false for a late event

**Fixed.** It took `allowingLateness`, and another partition that was behind or quiet.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. An event with a JSON key was 14 s behind its partition's watermark, and its function was told that its time was not late. With a text key it was told that it was.

## Cause
Behind the internal topic, the watermark is the lowest of all partitions. A call's timers answer by the record's own partition (`Rekeying.LateAtSource`) only if the stage has no late topic.

## Fix
A job's own function always gets `LateAtSource`, whether it is a whole stage or a step of a pipeline. To give it to the whole call would have been shorter, but windows, joins and erasures ask `isLate` to learn what has fired, and would then no longer hold a late record for its turn.

The first fix also raised `watermarkMillis()`, which is [FK2](bug-FK2-a-late-event-raised-the-watermark.md).

## Test
`TruthfulAnswersTest.soItIsInARekeyedStage` and `andInAPipelinesFunctionThere`.
