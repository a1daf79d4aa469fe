# PB1. Deleted rows of a broadcast table came back at a worker's restart, if the table had gained partitions

**Fixed.** Found in an outside test of d85756c7.

A table grew from one partition to two, and its 40 rows were deleted. After Kafka had removed the tombstones, a restarted worker saw 19 of the rows.

**Cause.** A tombstone goes to its key's new partition, so compaction removes it and keeps the row in the old one.

**Fix.** While the tombstone lasts, `status` reports `broadcast-row-lingers`, with the tombstone that ends the danger. After that, the topic cannot tell such a row from one that was never deleted.
So a worker that loads a row from a key's old partition waits if the key's present partition has gaps and no record of it (`StrandedRows`). Sending the rows and tombstones again lets it go on.

**Test.** `BroadcastKeysTest.aRowFromBeforeAGrowthIsNotTrustedOnceItsTombstoneMayBeGoneUntilThatIsSentAgain`.

**Cost.** A grown and compacted table whose old rows were never deleted or sent again waits too, as a keyed table does. Senders with a partitioner of their own get only the report, and so may a table with too few rows to show its partitioner.
