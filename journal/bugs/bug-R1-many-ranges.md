# R1. A worker with about 2,000 ranges processed nothing

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested restores, imports, S3 and jobs with many partitions.
A counting job with 2,500 partitions on one worker had committed none of 40,000 records after 40 s. Every range waited for "its turn on a busy worker".

## Cause
`WorkerTerm.step` set its deadline a millisecond ahead, and only then sorted its ranges. Once that took a millisecond, every range found the deadline passed before its first event.

## Fix
The deadline is set after the sort. It allows four times as long as the sort took, from 1 to 20 ms, so most of a step is still work.
With thousands of ranges steps are therefore longer, and answers wait a few milliseconds more for the loop.

## Test
`SlowStepTest` gives a simulated worker a clock that jumps at the start of each step. Without the fix no result comes.
In the first reproduction, run again, all 40,000 records were committed within 10 s.

## Attacked
The first reproduction was run with 4,000 partitions on a crowded machine. All 40,000 records were committed within 10 s.
