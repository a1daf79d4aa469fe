# UW4. The topic that Tidewater makes for a broadcast table keeps its changes for only an hour

**Open.** After a weekend's stop the job can block, and the only remedy gives its backlog wrong rows.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A job was down for 60 hours, in which Kafka's weekly segment of its tariffs ended and was compacted. It then asked for `order-join`. After `--by arrival`, 12 of 16 readings had a wrong price, although Kafka still had the right row for 8 of them.

## Cause
`JobTopicSettings.BROADCAST` sets `min.compaction.lag.ms` to an hour, because each new worker reads all that is kept. The ticks are kept for a week. The remedy gives every waiting call the latest rows, and not only those whose row is gone.

## Test
`LargeBroadcastChangesTest.theTopicThatIsMadeForATableKeepsItsChangesAsLongAsTheTicksAreKept` is expected to fail. It checks only the setting. `BroadcastBacklogTest` has what follows a compaction.

## A way around it
Raise the topic's `min.compaction.lag.ms` beyond your longest stop.
