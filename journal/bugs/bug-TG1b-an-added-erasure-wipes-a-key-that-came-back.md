# TG1b. An added erasure still wipes keys that were deleted and created again

**Fixed** at feature level 4. State was lost with no fault, and the job was healthy. These are holes in the fix of [TP4](bug-TP4-an-added-erasure-meets-old-tombstones.md).

## How it showed
It was found in an outside test of 00a6ff5ef, on real processes. Ten customers had been deleted and created again before any of their five events. Once the count gained `erasedBy`, all ten began again at 1. That happened in three ways.

- The count had had no event time, and got it in the same upgrade.
- A quiet partition kept the watermark behind the deletion, though later events had been counted.
- In an import, one table erased two operators, and their watermarks differed.

## Cause
A later change cancelled a tombstone only if the operator's watermark had passed both. In the first two cases it had not, and yet the state had later events. In the third the table starts at the higher watermark, so its history had lost its own times and lay ahead of the other operator.

## Fix
A mark says whether a change of the history was late at its source. Such changes cancel each other whatever the operator's watermark is.

A key that has state while its table loads got that state before the erasure. Nothing says how old it is, so a row of the load cancels the tombstones before it. Our first try asked only whether the operator had no watermark, which missed the quiet partition. An import that adds the table to an export now loads it too, if there is no watermark or the table feeds only erasures.

**FT1.** At first every import loaded an unread table. An outside test of 7ed8bc4dd then imported counts from another system into a job that had always had its erasure. Ten customers were deleted and signed up again after that import, and all kept their counts. The import now marks the tables that it adds.

**What stays.** A `joinAsOf` refuses rows from behind its watermark, so an import does not load a table that feeds one as well. If that import's state is ahead of its watermark, a deletion between the two still erases.

**FU3.** The first cure of that marked a table as added only with `--start exported`. An outside test of 440d74830 gave a file of offsets, and TG1b was back. The code that wrote the export now tells in that case. `ImportedFieldsTest.aTableCountsAsAddedIfTheExportedJobLackedItWhateverGivesTheOffsets` shows it.

## Test
`AddedErasureTest.theSameHoldsIfTheCountHadNoEventTime`, `alsoIfAQuietPartitionKeepsTheWatermarkBehindTheDeletion`, and `ImportedErasureTest`.
