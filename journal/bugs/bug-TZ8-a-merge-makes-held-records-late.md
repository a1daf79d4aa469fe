# TZ8. A merge makes held records late

**Fixed.** Behind a `keyBy`, a range that held records for their turns could be merged with one that had come further. The records were then late, and their timers could fire before them. It needs feature level 3, so no release has it.

Found by `BroadcastTurnsTest`, whose seed 14 met such a merge once the fix of [TZ6](bug-TZ6-no-ticks-before-a-leader.md) had changed its timing. 144 events that were on time counted as late.

**Cause.** A merged range took the highest watermark among its parts at the lowest offset. That is right while an offset decides the watermark. But a range that holds records keeps its watermark behind them.

**Fix.** The merged range starts no higher than any part that holds records. The other keys become leads, which now last until both the offset and the watermark have caught up with them.

A restore on another number of partitions [had the same fault](bug-TZ20-a-restore-makes-held-records-late.md).

**Tests.** `HeldRecordsMergeTest`, on checkpoints alone. The seed meets the merge in b68d991bc, but later changes of timing have moved it.
