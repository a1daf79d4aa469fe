# JB1. A new job skipped rows that were deleted later

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of d85756c7. With `acceptingCompaction()`, `joinAsOf` gave 30 of 100 usages no plan, although Kafka had every record.

## Cause
A load left out each row that had a later tombstone, lest an election take the tombstone away. That is harmless only for a plain join. The sorter of a grown table did the same.

## Fix
The rows are taken, and the checkpoint records where their tombstones lie and which leader served them. See [the decision](../decisions/the-past-of-a-table.md).
In a grown table, rows of an earlier partition are still left out if the cleaner has been past their tombstone, as compaction would have removed them from its own.

**Cost.** `DeletedRowsTest` has the join, a grown topic, and an election with a failover that must block, beside one that must not. All fail without the fix.

## Test
About 15 bytes in a loading range's checkpoint, and one restatement for each scan that finds such a row. A load blocks if the lead passes to a replica that has a gap among those tombstones. A job that is held below feature level 2 loads as before.
