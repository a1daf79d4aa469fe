# BV1. A job that lists a busy broadcast table falls behind for good

**Fixed.** A job that calls `entries()` on a broadcast table that changes often catches up after a backlog.

Found in an outside test of the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md), before any release. With 20,000 rows and 100 changes a second, the job did 20 events a second of 190.

**Cause.** A call that was behind looked up and sorted every key for each version, which took longer than the version had lasted. All ranges shared one cached list, and a version that was not whole was never cached.

**Fix.** `Listings` makes a version's list from the nearest of up to 16 others, and looks up only the keys that changed between them. `PartitionChanges.mayLackRowsAt` decides separately whether the job must ask.

**Cost.** Up to 16 references for each row, or 8 MiB at the table's limit, and only if the job lists the table. Each version still takes time in proportion to its rows, for copying.

**Test.** `TableHistoryTest.twoRangesInABacklogDoNotLookUpEveryKeyForEachVersion` failed before, and `versionsThatAreListedInAnyOrderHaveTheRowsOfTheirTime` checks the rows. On real processes the case keeps up, with a median latency of 59 ms.
