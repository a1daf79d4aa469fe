# BV3. A window that closes long after a pause sees an old broadcast table

**Fixed.** A timer in event time sees the latest broadcast table.

Found on real processes by a tester of the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). No release had it. A quiet partition closed windows 22 s after a pause of 1 s. They saw the row of the pause, and with another `keyBy` before the lookup the job stopped.

**Cause.** One event that was behind dated every timer below its event time, however much later the watermark came.

**Fix.** That guess, `DueTimes`, is deleted. A range cannot tell from its own events when the watermark would have come.

**Test.** `BroadcastStagesTest.aWindowThatAQuietPartitionClosesLongAfterAPauseSeesTheLatestRows` failed before.

**Cost.** Every window in a backlog sees the latest rows, as in d85756c7, even where the guess was right ([KN4b](bug-KN4b-timer-in-a-backlog.md)).
