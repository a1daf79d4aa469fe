# BT1. A broadcast row comes back when Kafka removes a tombstone that had other bytes

**Open.** If a broadcast row's tombstone has other key bytes than the row, the row comes back for workers that start after Kafka has removed the tombstone. `status` reports `broadcast-row-lingers` beforehand, with the tombstone to send.

Found while fixing [CL7](bug-CL7-deleted-broadcast-row-returns.md).

**Cause.** Kafka compacts by a key's bytes within a partition. It keeps such a row for ever, and the tombstone for `delete.retention.ms`. After that the topic is the same as one in which the row was never deleted.

**What a fix needs.** A copy of the table that the job stores itself. No reader of the topic alone can tell the two apart.

**Test.** `BroadcastKeysTest.aRowThatWasDeletedUnderOtherBytesStaysDeletedWhenKafkaHasRemovedTheTombstone` is expected to fail.
