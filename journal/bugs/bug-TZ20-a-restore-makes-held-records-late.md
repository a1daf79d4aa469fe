# TZ20. A restore on another number of partitions makes held records late

**Fixed.** Behind a `keyBy`, a savepoint can have a range that holds records for their turns, with its watermark behind them. A restore on a number of partitions that is no multiple of the old gave those keys the highest watermark of the partitions that they were mixed with. It needs feature level 3, so no release has it.

It was found by reading, after [TZ8](bug-TZ8-a-merge-makes-held-records-late.md), and is shown on checkpoints alone. No run has met it. All partitions get the same marks, so their watermarks differ at a cut only while one has yet to release records that are due.

**Fix.** Such a start is refused. The error names two ways on: a multiple of the old number for the topic between stages, or another savepoint.

A merge keeps the keys' watermarks apart by their hashes. Keys from several partitions have the same hashes, so a checkpoint cannot do that here. The lowest watermark would let a late record open a closed window again.

**Test.** `StageStartTest`.
