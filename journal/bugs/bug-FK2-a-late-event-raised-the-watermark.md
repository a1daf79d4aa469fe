# FK2. In a re-keyed stage, the watermark went back after a late event

**Fixed.** Found in an outside test of the fix of [CT9](bug-CT9-is-late-is-false-in-a-rekeyed-stage.md). In a stage with no late topic, 47b3386f1 has it too.

## How it showed
One partition was behind. A key's function saw the watermarks -1001, 8000, -1001, 9000 and -1001.

## Cause
`LateAtSource` told a call that its event was late by raising the watermark to that event's time. The next call had the stage's again.

## Fix
It changes only `isLate`. To keep the raised watermark would take a stored floor for each key.

## Test
`TruthfulAnswersTest.andItsWatermarkNeverGoesBack`.
