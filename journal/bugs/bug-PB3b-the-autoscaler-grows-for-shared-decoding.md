# PB3b. The autoscaler keeps growing a job that more workers cannot speed up

**Open.** It takes one partition with event time, whose decoding alone needs most of a core.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. By hand, 1, 2, 4 and 8 workers did 450, 559, 669 and 652 events a second, of 1,000. The policy wanted 12 or 16, and stopped only when the machines ran out.

## Cause
Every range decodes its whole partition to learn the watermark (`RecordTimes`). `WorkloadMeter` counts that as work, so the work rises with the size. `LoadPolicy.hasGrownInVain` compares busy time, which rises too.

## Test
`MisleadingControlTest.alsoIfTheWorkIsInDecodingWhichEveryRangeRepeats` is allowed to fail, and does on most seeds. On others the policy stops at four workers. It passes if the work is in the function.

## A way around it
Give the input more partitions, or lower the limit of `--autoscale`.
