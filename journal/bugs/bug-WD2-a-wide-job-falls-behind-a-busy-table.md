# WD2. A wide job falls ever further behind if its broadcast table changes often

**Open.** It takes event time, and a `keyBy` to hundreds of partitions before the lookup. `status` blames a sender's partition.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. One worker kept up with 300 events a second through 512 partitions. The table then changed 100 times a second. After 80 s the oldest event had waited 36 to 95 s, and that was rising. With 960 partitions, a controller with a heap of 400 MB ran out of memory. 9d552cb60 kept up.

## Cause
`TurnFeed.encode` puts every undelivered step into each part of a round of watermarks, and `WatermarkEmitter.send` paces by bytes. So a longer round makes the next one longer still.

Beside that, `RangeTurns.toStore` puts up to 256 steps into every commit of every range, and `FallbackOffers` puts all checkpoints into one heartbeat. Encoding those took half of the engine's time.

## Test
`LargeBroadcastChangesTest.alsoWithOneThatChangesAHundredTimesASecond` is expected to fail. It passes with a change every two seconds. It shows only the first cause, since encoding takes no simulated time.

## A way around it
Use fewer partitions; 400 held. Or write the table's changes in a batch every second or two.
