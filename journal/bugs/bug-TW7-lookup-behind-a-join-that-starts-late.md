# TW7. After a move, a lookup behind a `join` sees later rows

**Open.** If a broadcast lookup follows a `join`, and its range moves while the join works off a backlog, the events that the join still holds can see later changes of the table.

Found by [the check of twins](../decisions/the-check-of-twins.md) on the engine of 9d552cb60, with sound clocks. It has been shown only in the simulator.

**Cause.** A join releases its events key by key. A checkpoint keeps only the latest table that any key has seen, and the next owner gives that to all keys, so that none goes back.
It showed in jobs whose workers start late, since those have a backlog and a rescale at once. Our first guess was that such events counted as a backfill, as in [TW3](bug-TW3-lookups-before-the-first-worker.md). They do not.

**Test.** The trait `LOOKUP_BEHIND_A_JOIN_THAT_STARTS_LATE` is expected to fail in `TwinsSimulationTest`.
