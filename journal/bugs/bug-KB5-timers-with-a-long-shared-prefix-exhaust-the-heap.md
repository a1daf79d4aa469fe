# KB5. Timers of very long keys with a shared prefix exhaust a restarted worker's heap

**Fixed.** It took keys of about 200 kB that differ only at their ends.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. 3,000 such keys each had a timer of the same instant. A worker with a heap of 512 MB was killed once, and then ran out of memory two to four times in a row. 9d552cb60 did not crash.

## Cause
The outside test blamed the loads of timers, but a profile of the restarted worker showed it reading and decoding the roots of SST files, 14 GB in 40 s. A root lists where each megabyte of its file starts, and between two such
timers that is a whole name. `BlockWriter` spaced its segments by the length of a key, but not by that of a name. So the root outgrew the block cache, and each load read it again, several at once.

## Fix
A long name now delays the end of a segment as a long key does, so the segment nearly always ends where the next key group begins. The format is the same. A file that was written before keeps its root until it is compacted.

A budget for the loads, which was proposed, would have hidden the crash and left each load reading that root. On four busy cores the crash did not repeat with 47b3386f1, though its live heap reached 489 of 512 MB.

## Test
`SstFilesTest.soAreLongNamesThatDifferOnlyAtTheirEnds`. Without the fix its root has 801 kB.
