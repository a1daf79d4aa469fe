# TW3. Events from before a job's first worker see later broadcast rows

**Fixed.** An event that is sent after a job was created, but before its first worker starts, sees the broadcast rows of its time.

Found by [the check of twins](../decisions/the-check-of-twins.md), in the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). It has been shown only in the simulator.

**Cause.** `RecordedTables` took everything before a range's first run for a backfill. A plain join has gone by the job's creation since [JB2](bug-JB2-deleted-before-the-first-read.md).

**Fix.** A range that has read nothing goes by the job's creation. That holds for a job that was created with a graph version too. Once the graph has changed, such a range goes by its first run.

**Test.** `FirstLookupsTest` failed before. The twins also start jobs with a lookup without their workers.
