# CT10. Under load, a read shows entries that had expired at the offset that it names

**Open.** It concerns a time to live in event time. No function sees those entries.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. 650 of 1,070 scanned rows had an entry that had just expired, and so had a fifth of the reads by key. None had once the load stopped.

## Cause
`QueryHandler.evaluate` and `ScanHandler.livingIn` go by the watermark of the last commit that counts, but show the state, and name the offset, of a later one.

## Test
`TruthfulAnswersTest.norHasOneUnderLoad` is expected to fail. It passes if the job is at rest at each read. Scans have no test of their own.

## A way around it
None is known.
