# KN4c. A timer in a backlog saw a later broadcast table if an added partition stood still

**Fixed.** At feature level 3, a grown range with timers [keeps the order of its cuts](../decisions/reading-in-the-order-of-cuts.md) whatever one of its partitions waits for.

Found by reading the fix of [KN4b](bug-KN4b-timer-in-a-backlog.md), which left out a partition that could not read on. The others then ran ahead, and a key's timers saw the tables of its later events. It was shown in the simulator only.

| the partition stood before | in a backlog of 29 rounds | fix |
| --- | --- | --- |
| a record that needs a loan, in an added partition | Timers saw the last price, and not that of their round. | The range looks at the record, gives the loan back, and reads it again when it has its turn. |
| such a record in the home partition alone | The rows were those of calm, since the other's gate held it back. | None was needed. |
| a leap that only a job with a backlog asks about | The timers from the leap on saw the last price. | The other partitions wait for the answer. |
| the cut of its growth, waiting for its floor | The timers from before the growth saw the last price before it. | Its watermark follows the least that the floor can be. |

The last had another cause than was thought. The order was right, but the added partition's watermark stayed where the backlog began, and so held up the range's timers until the cut.
Such a partition is now also left out only for records from before the cut, which it waits for. No test shows that the wider exception did harm.

**Why no check saw it.** The simulator's log gave any record to any read, so no simulated worker ever needed a loan. It can now count records as large.

**Tests.** `LookupsAfterAGrowthTest` has each case, and one with more large records than loans. Half the scripts of the twins' trait `EVENTS_AND_TIMERS_AFTER_A_GROWTH` have large records. Without the fix, 3 of its first 10 seeds fail.
