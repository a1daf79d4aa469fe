# JB4. A broadcast table with two partitions counted its deleted rows

**Fixed.** Found in an outside test of d85756c7.

A list of about 1,000 cards stopped the job as too large, once 130,000 had come and gone.

**Cause.** With several partitions every tombstone was kept, to hide older rows in other partitions, and was counted.

**Fix.** Only rows count. Tombstones are forgotten when memory is short, and a record that a forgotten one might beat [has the table read again](../decisions/one-index-for-a-broadcast-table.md).

**Test.** `BroadcastKeysTest.deletedRowsOfATableWithTwoPartitionsDoNotCountTowardsItsSize`, and `RowIndexTest`.

**Cost.** 512 KiB once a tombstone has been forgotten. From then on, a record with an old timestamp can cost each worker a load.
