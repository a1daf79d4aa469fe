# UW4. The topic that Tidewater makes for a broadcast table keeps its changes for only an hour

**Fixed** for new topics. After a weekend's stop the job could block, and the only remedy gave its backlog wrong rows.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A job was down for 60 hours, in which Kafka's weekly segment of its tariffs ended and was compacted. It then asked for `order-join`. After `--by arrival`, 12 of 16 readings had a wrong price, although Kafka still had the right row for 8 of them.

## Cause
`JobTopicSettings.BROADCAST` sets `min.compaction.lag.ms` to an hour, because each new worker reads all that is kept. The ticks are kept for a week. The remedy gives every waiting call the latest rows, and not only those whose row is gone.

## Fix
Such a topic now keeps its changes for a week, as the ticks do. An existing one keeps its setting.

**It costs time at each start.** A worker reads all that the topic has, which is now at least a week of changes. For a table that gets under a gigabyte a week that is at most twice as much as before, since Kafka never compacts the open segment. For a busier one it is far more, and its owner may want a shorter lag.

That a start cannot read less is [UW4b](bug-UW4b-a-start-reads-a-tables-whole-history.md).

## Test
`LargeBroadcastChangesTest.theTopicThatIsMadeForATableKeepsItsChangesAsLongAsTheTicksAreKept` checks the setting. `BroadcastBacklogTest` has what follows a compaction.
