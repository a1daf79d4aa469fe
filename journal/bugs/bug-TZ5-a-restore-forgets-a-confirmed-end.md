# TZ5. A restore forgets where its gap began

**Fixed.** After a restore, a `join` that went by `arrival` could miss a change for an event from a slow clock, even if that event was stamped before the savepoint.

Found in an outside test, in which 211 events of a sender that was 3 s slow missed a change. 9d552cb60 has it too. After a plain outage none missed.

**Cause.** `StageStart` left out each range's `EndConfirmation`, so the new job could not tell that such a timestamp is too early. Exports left it out too.

**Fix.** A range that goes on in the saved topic keeps it, also if its state is moved to more partitions. It stays true under `--skip-lost-input`: an offset that moves on leaves fewer records unread, and one that moves back to the log's end leaves only future ones.
An export has it as `confirmed_end`, and an import drops it from a range whose offset was lowered. A change of the graph kept it already.

**What remains.** A mirror, another topic and a partition that was added later have no confirmation. A range also drops its own when it gains a partition, as it does with no restore. There [timestamps decide](../../docs/guarantees.md#the-order-of-two-topics).

**Tests.** `JoinWindowsTest.soItDoesAfterARestore`, `andAfterARestoreOntoMorePartitions` and `ExportedManifestTest`.
