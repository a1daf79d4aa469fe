# BV7. After a broadcast table is loaded in several passes, any restart stops the job

**Fixed.** A worker that reads a broadcast table in several passes keeps its earlier versions, so a backlog goes on after a restart.

Found in an outside test of the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md), before any release. A table of two partitions had once gained and lost 300,000 keys. After a kill, every range asked `join-order`, though Kafka had every version.

**Cause.** In the first pass the index lacks some keys, so the history did not know what their records replaced. It dropped every change after the last pass.

**Fix.** Later passes tell each kept change what it replaced, and the row counts are worked out after the last. If any pass met a gap, a change with no predecessor is in doubt, as after one pass.
The history is still dropped if the index had to forget a row that was deleted in another partition or under other bytes. `status` names such rows, with the tombstone that removes them.

**Cost.** One search for each record of a later pass. Until they are dropped, the changes can hold a second copy of present rows, so up to 32 MiB more.

**Test.** `BroadcastKeysTest.aBacklogSeesTheRowsOfItsTimeAfterALoadInSeveralPasses` failed before.
