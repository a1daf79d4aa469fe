# TW3. Events from before a job's first worker see later broadcast rows

**Open.** An event that is sent after a job was created, but before its first worker starts, sees the broadcast table as it is at that start.

Found by [the check of twins](../decisions/the-check-of-twins.md), in the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). It has been shown only in the simulator.

**Cause.** `RecordedTables` takes everything before a range's first run for a backfill. A plain join has gone by the job's creation since [JB2](bug-JB2-deleted-before-the-first-read.md).

**Left to try.** Going by the creation too, for the tables that the job was created with. No fix has been tried.

**Test.** `FirstLookupsTest` is expected to fail. Until it passes, the twins start no job with a lookup without its workers.
