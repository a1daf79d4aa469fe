# FR2. The note of a row's last change could make a later change lose

**Fixed.** Found in an outside test of 70efaf292, as FR2 to FR5. All four were regressions of the fix of [OD1b](bug-OD1b-a-rekeyed-table-keeps-a-stale-row.md), and no release has them.

| how it showed | stale rows | on 47b3386f1 |
| --- | ---: | ---: |
| FR2. A table lost its tail, and was reset. New changes had the lost ones' offsets. | 50 of 50 | 0 |
| FR3. A restored job read its table from another topic, which had been filled earlier. | 100 of 100 | 0 |
| FR4. A backdated change followed a restore, or refilled a topic that had been created again. | 81 and 100 of 100 | 0 |
| FR5. In calm, a change that was stamped 500 ms early followed another within 0.1 s. | 87 of 400 | 6 |

**Cause.** There were two. We had counted on a later change to have a later window. But after a reset or on another topic its window has no start, so offsets or timestamps were compared that have nothing to do with each other. And we believed a timestamp even where its own window showed it to be early.

**Fix.** A partition's name in a mark stands for one reading of its topic, and only windows compare across two. A change that is stamped before its window does not lose by that to a sound one. [The decision](../decisions/the-order-of-a-rows-changes.md) says what stays.

**Test.** `OrderOfRowChangesTest.ARowWithANoteOfItsLastChange`, with three planted bugs.
