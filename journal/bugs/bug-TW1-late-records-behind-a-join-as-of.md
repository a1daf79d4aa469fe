# TW1. `joinAsOf` passed late records on in an order that depended on timing

**Fixed.** At feature level 2, an operator behind `joinAsOf` gets a key's late records in the same order in a backlog as in calm.

Found while writing the batch computation of [the twins](../decisions/the-check-of-twins.md), which had no one answer for it.

**How it showed.** A key sent `a`, and then an older, late `b`. A `reduce` behind the join gave `ab` in calm, and `ba` while the table was behind.
Behind a `keyBy` and a `reduce`, the join also swapped late records of one instant from two partitions. That was a lead from [TM1](bug-TM1-marks-reorder-an-instant.md), and no release had it.

**Cause.** The join passed a record on at once if its own stage's watermark was past it, and otherwise sorted it by time and by its offset at the source.

**Fix.** A late record [waits for the watermark that it met](../decisions/late-records-take-turns.md). If an earlier operator has given it a place among other partitions' records, it keeps that place within its instant instead.

**Test.** `LateTurnsTest.aJoinAsOfPassesALateRecordOnInTheSamePlaceWhicheverTopicIsAhead` and `ErasureInputsTest.soDoLateOnesFromTwoPartitions`.

**Cost.** A late record's result no longer comes at once. It waits no longer than that of a record on time which was sent with it.
