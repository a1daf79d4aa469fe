# TM5. JB6's fix read the input every 20 ms while a broadcast table was away

**Fixed.** Rank 4, load on Kafka. No release had it.

## How it showed
Found in an outside test of the fixes for broadcast tables. Ranges fetched 475 MB in 10 s, against 8 MB before.

## Cause
A record that waits for the table is read again, and every such wait counted as brief.

## Fix
Only the first half second does.

**Cost.** The tester also measured JB6's fix in calm: the median latency of such a stage rose from about 38 to 78 ms. That stands.

## Test
`BroadcastOutageTest`.
