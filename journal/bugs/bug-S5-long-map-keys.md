# S5. Long map keys filled the heap, unseen by the cache's budget

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested keyed state and its migration.
A job that used records of 100 KB as a map's keys ran its worker out of memory after about 3,500 records, while `tidewater_cache_bytes` stayed at its budget.

## Cause
A page's two bounds are whole names, and `CachedPage.footprint` did not count them. `SharedNames` also kept the last 4,096 names, of any size, after their pages had gone.

## Fix
Only names of up to 64 bytes are shared. Longer ones count towards their page. So the cache holds about a third as many entries with long keys as it seemed to before.

## Test
`RangeCacheTest.longNamesThatBoundAPageCountAsItsMemoryAndAreNotKeptForSharing`, which fails without the fix.
In the first reproduction, run again, all 10,000 records passed and the worker lived.

## Attacked
Lookups of 10,000 absent map keys of 100 KB, after a failover, kept the cache at its budget, and the worker lived. So it did with map keys of 2 KB, though it had slowed to about a thousand events a second
when that run was ended, after 130,000. What a page still did not count was the rest of a large array's heap regions, which is [S10](bug-S10-values-over-a-mebibyte.md).
