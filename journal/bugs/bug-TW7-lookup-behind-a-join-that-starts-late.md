# TW7. A lookup behind a `join` sees later rows for events from before the first worker

**Open.** If a broadcast lookup follows a `join`, an event that is sent after the job was created, but before its first worker starts, can see later changes of the table.

Found by [the check of twins](../decisions/the-check-of-twins.md) on the engine of 9d552cb60, with sound clocks. It has been shown only in the simulator. [TW3](bug-TW3-lookups-before-the-first-worker.md) mended the same for other stages.

**Test.** The trait `LOOKUP_BEHIND_A_JOIN_THAT_STARTS_LATE` is expected to fail in `TwinsSimulationTest`.
