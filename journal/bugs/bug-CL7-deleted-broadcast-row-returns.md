# CL7. A deleted row of a broadcast table came back after a restart, if its tombstone spelt the key differently

**Fixed**, for as long as Kafka has the tombstone; [BT1](bug-BT1-broadcast-row-outlives-its-tombstone.md) is the rest. Found in an outside test of d85756c7.

A row was written under `{"name": "promo"}` and deleted under `{"name":"promo"}`. Events saw the deletion until the job was restarted.

**Cause.** A worker kept records by their bytes, dropped tombstones there, and built the index by decoded key from what was left.

**Fix.** There is [one index](../decisions/one-index-for-a-broadcast-table.md), by decoded key. Within a partition the offset decides.

**Test.** `BroadcastKeysTest.aRowThatWasDeletedUnderOtherBytesStaysDeletedAfterARestartAndTheAdviceMakesThatLast`, and `RowIndexTest`.

**Cost.** That of [CL6](bug-CL6-broadcast-tombstone-with-a-new-id.md).
