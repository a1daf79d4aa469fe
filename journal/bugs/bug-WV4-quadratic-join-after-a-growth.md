# WV4. After a growth, `joinAsOf` took quadratic time for a key with many late records

**Fixed.** No release had it, and no result was wrong.

Found in an outside test of ec694b365, which caused it.

**How it showed.** One key had 30,000 late records from one partition, and then 30,000 on time from a new one. There were 1,286 results after 62 s.

**Cause.** The join makes late events wait for their turns. So each record of a new partition searched all that wait for those of its own origin, in `MarkedRecords.keepAheadOf`. `erasedBy` shares that code.

**Fix.** Timers give the waiting records their order, so the map need not. `TicketKeys` sorts them by origin, generation and turn, and sets apart those that can move no further. A record now reads only those that it moves.
Only feature level 2 stores such records. One that 304bd8cc0 left waiting still comes in its turn (`MarkedRecordsTest`), though a growth no longer moves it ahead.

**Wrong guesses.** We first undid the wait in two ways. Both reopened [TW1](bug-TW1-late-records-behind-a-join-as-of.md), and each gave another wrong answer.

| a late event waits | failure |
| --- | --- |
| with a ticket for its own time | Its key's later records overtook it after a growth, in `ErasureInputsTest`. |
| among the other records, with its mark noted | The case above took 6 s, but a later erasure's calls depended on timing, in `LateErasureTest`. |

**Test.** `ErasureInputsTest.afterAGrowthAJoinAsOfDoesNotReadAllItsLateRecordsForEachThatArrives` and `norIfTheGrowthHasMovedTheKeyThatSentThem`. Without the fix, each decodes over 40,000 values for 401 records.
On real processes, a case like the first gave 1 result in 62 s on 304bd8cc0, and all 60,008 in 4 s with the fix. That is one run of each.

**Cost.** A record of a gained partition begins one scan for each growth before it, where it began one in all. A waiting record's key is 7 bytes shorter. Neither depends on the number of workers or output partitions.

## Windows had it too
Each record of a moved key read all the corrections that its key had waiting, in `HeldCorrections.takeOvertaken`. At feature level 3 `HeldIndex` lists them by window, origin and generation, so a record reads only those that it takes.
`HeldCorrectionsAfterAGrowthTest.aMovedKeysRecordsDoNotEachReadAllThatItHasWaiting` counts the reads. Corrections that were held at level 2 have no entry, and are searched as before until their turn has come.
