# TG1b. An added erasure still wipes keys that were deleted and created again

**Fixed** at feature level 4. State was lost with no fault, and the job was healthy. These are holes in the fix of [TP4](bug-TP4-an-added-erasure-meets-old-tombstones.md).

## How it showed
It was found in an outside test of 00a6ff5ef, on real processes. Ten customers had been deleted and created again before any of their five events. Once the count gained `erasedBy`, all ten began again at 1. That happened in two ways.

- The count had had no event time, and got it in the same upgrade.
- In an import, one table erased two operators, and their watermarks differed.

## Cause
A later change cancelled a tombstone only if the operator's watermark had passed both. In the first case it had none. In the second the table starts at the higher watermark, so its history had lost its own times and lay ahead of the other operator.

## Fix
A mark says whether a change of the history was late at its source. Such changes cancel each other whatever the operator's watermark is.

A key that has state while the operator has no watermark got that state before the erasure. Nothing says how old it is, so a row of the history cancels the tombstones before it. The watermark must wait for the whole history then, so an import with no watermark now loads its table as a new job does.

We weighed loading in every import. The same table may feed a `joinAsOf`, which refuses rows from behind its watermark.

## Test
`AddedErasureTest.theSameHoldsIfTheCountHadNoEventTime`, and `ImportedErasureTest`.
