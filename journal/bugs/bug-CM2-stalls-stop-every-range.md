# CM2. A few stalled output partitions stopped every range of a worker

**Fixed.** Rank 3, outage.

## How it showed
Found in an outside test of d85756c7. Three of four output partitions were offline, and each got 200 results of 100 KB. Only 20 of 30 small results for the fourth came before the broker returned.

## Cause
Backpressure counted only the commits that had been acknowledged. The draft and the commit in flight could add 4 MiB beyond the budget of 12, and at 14 the whole term stops.

## Fix
Drafted and sealed records count too, for their partition and in the total.

**Cost.** Two sums over a commit's batches, which are at most 960 with 960 output partitions. Late encoding and combining pause up to two commits sooner while outputs back up. That was not measured.

## Test
`StalledBurstsTest`, with a planted bug.
