# Z8. Values of 4 MB in several ranges ran a worker out of memory after a failover

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [S10](bug-S10-values-over-a-mebibyte.md). 100 keys in eight ranges had 4,200,000 bytes each. Their worker of 512 MiB was killed, and each value was updated three times.
Three workers in a row ran out of memory, each after some 30 updates.

## Cause
A heap dump had 80 arrays of that size. Each range kept two buffers as large as its largest write, and each call that had ended kept the last page that it had read. No budget counts those.

## Fix
A range lets go of its buffers at a commit if one call has grown them past 512 KiB, and a call lets go of its page when it ends. It costs two allocations for each commit that has so large a write.

Flushes, merges and loads that are under way still hold a few such values each, outside the budgets. So the margin of a small heap with such values is thin, and was not measured.

## Test
Both tests of `LargeValuesTest` fail without the fix. In the first reproduction, run again twice, the worker lived and all results came. So it did with 60 values of 7,000,000 bytes.

## Attacked
With the fix taken out, both tests failed. The buffers were also let go in three commits in a row, each of which wrote a large value twice. No real process was run.
