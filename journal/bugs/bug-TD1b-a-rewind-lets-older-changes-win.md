# TD1b. After a reset for a lost tail, a re-keyed table went back to older rows

**Fixed.** Found in an outside test of d566e0a1f, as a hole in the fix of [FR2](bug-FR2-a-note-outlives-its-reading.md). No release orders such a table.

**How it showed.** One partition lost a tail of unrelated records, and blocked. Each row then got a change there, and 2 s later its last in another partition. After `reset-input`, 50 of 50 rows went back to the older change.

**Cause.** A rewind began a new reading of all partitions, and only windows compared across two readings. The records behind the cut have no start of a window, so whatever was read last won.

**Fix.** A rewind now only keeps offsets from being compared. Two partitions of one topic go by windows and then by timestamps, as in any gap. So a backdated change that waited behind the cut now loses to another partition's.

**Test.** `OrderOfRowChangesTest.alsoIfAResetFollowsALostTail`, with a planted bug.
