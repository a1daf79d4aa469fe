# K16. One record that exhausts the heap kills every worker, and nothing names it

**Open.** Rank 2, outage. A record for which the job's code throws `OutOfMemoryError` ends each worker that takes its range, and `status` gives no offset. Check sizes from the input before you allocate by them; to get past such a record, find it from its range's offset and run `skip-record --force`.

## How it showed
Two workers and a spare were dead within 20 s, and `status` said to start more. The heap need not be full: `"ab".repeat(Integer.MAX_VALUE)` throws the same error, and ended four workers in 5 s.

## Cause
The JVM exits at once, and nothing records which call it was in. Catching the error would blame whichever event met a full heap.

## Fix
Nothing has been tried. Once a range has lost two owners at one offset, the next could run it one record to a commit, with nothing ahead of its turn. Its death would then name the record, which could be logged as a hung call is.

## Test
`DeadlyCallsTest.aRecordThatExhaustsTheHeapIsNamedAndThenCostsNoMoreWorkers` is expected to fail.
