# S10. Values of a little over 1 MiB ran a worker out of memory after a failover

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested keyed state and its migration.
400 keys had 1,100,000 bytes each. Their worker of 512 MiB was killed, and each value was updated three times. The new worker ran out of memory. With 1,000,000 bytes it did not.

## Cause
A worker's heap has regions of 2 MiB, and an array of over half a region takes whole regions. The cache counted such a page at its length, so it took nearly twice its budget.

## Fix
`HeapBytes` gives the size of such an array in regions. Pages and cached blocks are counted by it.

What it cost: the cache holds about half as many values of just over 1 MiB, and `tidewater_cache_bytes` shows their true size.

What it does not cover: a commit's changes and queued input are still counted at their lengths, so they can take up to twice their smaller budgets.
The size of a region is the launcher's. With another, the count is off as it was.

## Test
`RangeCacheTest.aValueOfJustOverAMebibyteCountsAsTheWholeHeapRegionThatItTakes`, which fails without the fix.
In the first reproduction, run again three times, the worker lived. So it did with 200 values of 2,200,000 bytes.

## Attacked
Values of 1,048,550 bytes in eight ranges held. Values of 4,200,000 bytes did not, which is [Z8](bug-Z8-idle-buffers-of-large-values.md).
