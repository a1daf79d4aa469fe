# TW7. After a move, a lookup behind a `join` sees later rows

**Fixed.** If a broadcast lookup followed a `join`, and its range moved while the join worked off a backlog, the events that the join still held could see later changes of the table.

Found by [the check of twins](../decisions/the-check-of-twins.md) on the engine of 9d552cb60, with sound clocks. It has been shown only in the simulator.

**Cause.** A join releases its events key by key. A checkpoint keeps only the latest table that any key has seen, and the next owner gives that to all keys, so that none goes back.
It showed in jobs whose workers start late, since those have a backlog and a rescale at once. Our first guess was that such events counted as a backfill, as in [TW3](bug-TW3-lookups-before-the-first-worker.md). They do not.

**Fix.** An event is given its key's floor when the join takes it, which is in the order of turns, and keeps that with its cut. The range's floor no longer applies when it is released.

**Test.** The twins' trait `LOOKUP_BEHIND_A_JOIN_THAT_STARTS_LATE` failed before.
