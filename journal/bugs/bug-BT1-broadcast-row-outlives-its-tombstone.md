# BT1. A broadcast row comes back when Kafka removes a tombstone that had other bytes

**Fixed.** A job remembers the broadcast rows that it saw deleted under other key bytes. If there are over 64, a worker that no longer finds their tombstones waits.

Found while fixing [CL7](bug-CL7-deleted-broadcast-row-returns.md).

**Cause.** Kafka compacts by a key's bytes within a partition. It keeps such a row for ever, and the tombstone for `delete.retention.ms`. After that the topic is the same as one in which the row was never deleted.

**Fix.** Commits record where 64 such rows lie, and how many there are. A worker checks its copy against that before a range's first call, and takes those that it finds alive as deleted (`RevivedRows`).
A job that never read the tombstone cannot know of it. That includes a new job, so `broadcast-row-lingers` still asks for a tombstone with the row's own bytes.
An index that was short of room also used to drop that warning with the key. It now keeps 4 MiB of them (`LingeringRows`).

**Cost.** Up to about 500 bytes for each range in each commit, while the warning stands. The checkpoints of 960 ranges then take 0.5 MB more.

**Test.** `BroadcastKeysTest.aRowThatWasDeletedUnderOtherBytesStaysDeletedWhenKafkaHasRemovedTheTombstone` and the two after it, and `RowIndexTest.aRowStillLingersWhenItsKeyHasBeenForgottenUntilItsOwnTombstoneComes`.
