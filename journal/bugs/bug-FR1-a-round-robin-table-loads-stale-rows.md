# FR1. A table that is written round robin still loaded stale rows

**Fixed** at feature level 4. Found in an outside test of 70efaf292, as a hole in the fix of [OD1b](bug-OD1b-a-rekeyed-table-keeps-a-stale-row.md). 47b3386f1 has it too.

**How it showed.** A table was read with `partitionedBy(NONE)` and re-keyed. After its first load, 100 of 100 rows were stale.

**Cause.** `RowOrder` takes one sender's key in two partitions for a key that a growth has moved, whose earlier partition is read first. That says nothing where keys do not choose their partitions, and all records without a key counted as one. We had seen this case while writing the rule, and left it out as rare. It is the manual's way to read such a topic.

**Fix.** There, the partition is part of a change's origin, so timestamps order two partitions.

**Test.** `OrderOfRowChangesTest.ATableThatIsWrittenRoundRobin`, with a planted bug.
