# CT10. Under load, a read shows entries that had expired at the offset that it names

**Fixed.** It concerned a time to live in event time. No function saw those entries.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. 650 of 1,070 scanned rows had an entry that had just expired, and so had a fifth of the reads by key. None had once the load stopped.

## Cause
`QueryHandler.evaluate` and `ScanHandler.livingIn` go by the watermark of the last commit that counts, but show the state, and name the offset, of a later one.

## Fix
`RangeMarks` gives the watermark of the very offset that an answer names: the counted one for a stale read that is answered at once, the sealed one for a scan, and the present one for any other read. A mend had the same mistake, and now goes by the present one too.

## Test
`TruthfulAnswersTest.norHasOneUnderLoad` and `norHasAScan`.
