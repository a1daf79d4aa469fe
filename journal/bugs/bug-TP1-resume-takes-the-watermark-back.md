# TP1. `--start TOPIC=resume` took the source's watermark back

**Fixed.** Rank 2, wrong answer. No release had it.

## How it showed
Found in an outside test of the fixes for graph changes. After a table's stage was renamed, a kept `joinAsOf` stalled, and then used a row that was 93 s late.

## Cause
Every new source began at the watermark of the kept stage behind it, which is the lowest of its senders'.

## Fix
A stage that resumes keeps the closing watermark if that is higher.

## Test
`ClosingCutTest.whatWasLateForAStageIsLateForTheOneThatResumesIt`.
