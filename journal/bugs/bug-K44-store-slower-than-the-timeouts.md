# K44. A store that was always slower than the fixed timeouts stopped the job for good

**Fixed.** Rank 3, outage.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and a test confirmed it for reads: a server that answered rightly after 8 s was never heard.

## Cause
`S3Store` gave each attempt a fixed time, which did not grow after a timeout.

## Fix
Reads and writes each have a `Patience`. After a request whose attempts have timed out, the limit is four times as long, up to ten minutes. It falls back about a minute after the last request that needed it.
So for that minute a read that hangs is tried again later than usual. A server that sends nothing at all for two minutes is still given up.
A busy job still stops some 20 s into an outage of its store, since its memory is bounded, and catches up afterwards.

## Test
`SlowStoreIT` was expected to fail, and passes. `PatienceTest` has the fall.

## Attacked
With a limit that never grows, `SlowStoreIT` failed. Fifty quick reads between the two tries did not make the limit fall too early. Slow writes were not tried.
