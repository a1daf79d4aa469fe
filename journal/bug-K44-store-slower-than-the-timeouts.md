# K44. A store that is always slower than the fixed timeouts stops the job for good

**Open.** Rank 3, outage. If S3 always takes over about 3 s for a read or 30 s for a write, every attempt is given up, and the job stalls for as long as that lasts. Use a store in the same region, with no archival storage class.

## How it showed
It was found by reading, and a test confirms it for reads: a server that answers rightly after 8 s is never heard. A busy job also stops some 20 s into any outage of its store, and catches up afterwards.

## Cause
`S3Store` gives each attempt a fixed time, which does not grow after a timeout. `Snapshots.hasRoomFor` holds processing back while nothing can be uploaded.

## Fix
Nothing has been tried yet. Let the limit grow with each timeout, as it does for Kafka.

## Test
`SlowStoreIT` is expected to fail.
