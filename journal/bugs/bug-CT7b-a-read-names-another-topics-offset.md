# CT7b. A read of a re-keyed stage names another topic's offset

**Open.** A client that waits until the answer's offset has passed its record can get an answer that lacks the record.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The job had one stage, JSON keys and event time. 90 of 100 such answers lacked the record. With text keys none did.

## Cause
A re-keyed stage reads an internal topic, which also carries watermarks, and `RangeCheckpoints.answer` gives its position there. Scans do the same, and so does `status` for a blocked record.

## Test
`TruthfulAnswersTest.alsoInARekeyedStage` is expected to fail. It passes with text keys.

## A way around it
Keep the offset of `context.inputRecord()` in the key's state, and compare with that.
