# S6. One read kept all that its view scanned in memory

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested keyed state and its migration.
A view counted the entries of a key of 600 MB. The read timed out, but the cache went on growing until the worker ran out of memory.

## Cause
A view starts again after each miss, so all that it has read is pinned. That had no limit, and a read had no deadline.

## Fix
All of a worker's reads together may pin a quarter of the cache, or 64 MiB if that is more. One that needs more by itself is declined for good, with the advice to read the state by name.
A read that has not had its pages within 5 s is declined too. So a view of a very large key, which could work before if the heap was large enough, now works only while that key is in memory.

## Test
`LargeReadsTest.aViewThatWalksAHugeKeyIsDeclinedAndColdKeysAreAllAnswered` fails without the fix.
Run again on real processes, the read was refused with its reason, and the cache stayed within its budget.

## Attacked
The accounting of pins was read for each way that a read ends, and no leak was found. Nothing new was run.

Later, 48 views of eight keys of 60 MB were asked for in the middle of a failover. All got a 503, and the worker lived.
