# WD2. A wide job falls ever further behind if its broadcast table changes often

**Fixed.** It takes event time, and a `keyBy` to hundreds of partitions before the lookup. `status` blames a sender's partition.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. One worker kept up with 300 events a second through 512 partitions. The table then changed 100 times a second. After 80 s the oldest event had waited 36 to 95 s, and that was rising. With 960 partitions, a controller with a heap of 400 MB ran out of memory. 9d552cb60 kept up.

## Cause
`TurnFeed.encode` puts every undelivered step into each part of a round of watermarks, and `WatermarkEmitter.send` paces by bytes. So a longer round makes the next one longer still.

Beside that, `RangeTurns.toStore` puts up to 256 steps into every commit of every range, and `FallbackOffers` puts all checkpoints into one heartbeat. Encoding those took half of the engine's time.

## Fix
A round's pauses no longer count its steps, and a wide round has one step for each tenth of a second at most. From level 4 steps are packed in marks and in checkpoints, and a controller keeps only those bytes. A range's tick no longer builds its whole past. See [the decision](../decisions/steps-on-a-grid.md). The lead CD4 of an outside review was this bug.

## Test
`LargeBroadcastChangesTest.alsoWithOneThatChangesAHundredTimesASecond`. The decision has the runs on real processes.
