# JB8. `erasedBy` on a compacted table blocked the job, against the manual and with no word of why

**Fixed.** Found in an outside test of d85756c7.

Kafka had removed old versions of a row. The table was blocked, although the manual said that it accepts compaction, and `status` did not name `erasedBy`.

**Cause.** An erasure needs every tombstone, and neither the manual nor the message said so.

**Fix.** The block stays, since no right answer can be known. A key that was written twice and one that was deleted and written again leave the same compacted topic, and only the second must be erased.
The messages and the manual now name `erasedBy`, and say what `acceptingCompaction()` gives up.

**Test.** `ErasureInputsTest`: `aCompactedTableIsBlockedAndTheStatusNamesTheErasure`, and `aCompactedTableErasesByTheTombstonesThatAreLeft`, which follows the advice.

**Cost.** None.
