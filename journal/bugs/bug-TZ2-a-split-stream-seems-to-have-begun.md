# TZ2. A split stream that had not begun seems to have begun

**Fixed.** A job from a savepoint of feature level 0 or 1 could skip the rest of its table's load, so a backfill found no rows.

Found by the simulator: `STOPPED_JOINS` seeds 79 and 129, which fail on 9d552cb60 too.

**Cause.** Such a savepoint does not say whether its stream had begun, so the restore looked for any range that was past the start of its partition. A range that waits for the table stands at its own first record. If its partition is split, that may lie behind another range's records.

**Fix.** The stream counts as begun only if all ranges of some partition are past its start.

**Test.** `RestoredJoinTest.aStreamHasNotBegunIfOnlySomeRangesOfAPartitionArePastItsStart`.
