# WV4. After a growth, `joinAsOf` takes quadratic time for a key with many late records

**Open.** Once its input has gained a partition, `joinAsOf` all but stops for a key that has thousands of late records waiting. Its results stay right.

Found in an outside test of ec694b365, which caused it. No release had it.

**How it showed.** One key had 30,000 late records from one partition, and then 30,000 on time from a new one. There were 1,286 results after 62 s.

**Cause.** The join makes late events wait for their turns. So each record of a new partition searches all that wait for those of its own origin, in `MarkedRecords.keepAheadOf`.

By its code, `erasedBy` makes the same search.

**Tried.** We undid the wait in two ways. Both reopened [TW1](bug-TW1-late-records-behind-a-join-as-of.md), and each gave another wrong answer, so neither was kept.

| a late event waits | failure |
| --- | --- |
| with a ticket for its own time | Its key's later records overtook it after a growth, in `ErasureInputsTest`. |
| among the other records, with its mark noted | The case above took 6 s, but a later erasure's calls depended on timing, in `LateErasureTest`. |

**Left to try.** Store an index of the waiting records by origin, and search only if the record's origin has one of an earlier generation. That is a new stored format.

**Test.** `ErasureInputsTest.afterAGrowthAJoinAsOfDoesNotReadAllItsLateRecordsForEachThatArrives` is expected to fail.
