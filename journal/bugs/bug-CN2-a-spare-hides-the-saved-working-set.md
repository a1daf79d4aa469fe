# CN2. A failover just before a shrink leaves the saved working set unused

**Fixed.** With a slow store, results are then late for several times as long. No answer is wrong.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A machine went silent as a shrink was ordered, and each request to the store took 1 s. Results were over 5 s late for 21 and 27 s. With no spare, that lasted 6 s.

## Cause
`JoinsAndLeaves.rehome` knows nothing of the waiting order, and gives the ranges to a spare, which the shrink releases two seconds later. That spare has none of the state, but any living predecessor counts as a source, so `WorkingSetCopy` never turns to the saved set.

## Fix
From level 4, an old owner that was frozen while it still waited for the saved working set says so with its briefs, and the new owner then fetches that set. This covers any plan that soon overtakes a failover.

The existing flag `lacksKeys` would not do. It stays set for good on a range that once came back to its worker, so ordinary rescales would have scanned the saved set for nothing.

## Test
`FailoverInAShrinkTest.alsoIfASpareHadTheRangesForAMoment`.
