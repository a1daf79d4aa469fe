# F7. A partition gives no results while the job is called healthy

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested gray failures, backlogs and long fault runs.
On real processes, large packets from a worker to the broker of one output partition were dropped. That partition gave no results, and the job was first called unhealthy after 43 s. The project's own limit is 30 s.

## Cause
`RangeProgress` follows committed offsets, which go on rising until 8 MiB of outputs are waiting. So only `OutputQueue.problem` can tell, and it says nothing before the third failure in a row.

## Fix
A publisher, be it a worker's or a finisher's, now reports a partition that has had records waiting and has acknowledged none for 15 s. That is well within the project's limit, and longer than the 10 s that a write may wait behind a quota.
It only reports, and costs nothing.

## Test
`OutputOutagesTest.aJobWhoseOutputDoesNotAnswerIsUnhealthyWithinHalfAMinute` first showed the bug. It now looks after 25 s instead of 35, and for the partition's name.
The first reproduction was run again, with real processes. The job was called unhealthy after 15 s.

## Attacked
With the report taken out, the test fails. It is stricter than before, since it looks sooner and for the cause.
