# KN4b. A window's result in a backlog can see a later broadcast table

**Open.** In a backlog, a timer in event time or a window's result sees the latest broadcast table, which can be later than in calm. Once any timer has looked at a table, the rest of its key's backlog sees no older one.

Found by reading the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md).

**Cause.** A watermark does not say when the event that raised it was sent. A guess from the range's own events gave rows that were too old ([BV3](bug-BV3-a-window-sees-an-old-table.md)).
Overdue timers in processing time fire before the backlog's events ([BV2](bug-BV2-an-overdue-timer-stops-lookups.md)).

**What a fix needs.** Marks that carry the times of sending, with a step for each change of a table. A backlog's commit sends only one mark today. That has not been built.

**An attempt that failed.** cd508576d gave a first stage's timer the time of the event that had raised the watermark past it, if that event was the range's own.
With sound clocks, a window in the first stage then gave the results of calm, after a pause and after a failover. A window behind a `keyBy` did not change.
But timers then shared [BV6a](bug-BV6a-a-wrong-clock-that-nobody-saw.md): a window that a slow sender closed missed an acknowledged change, which it sees in d85756c7. So the attempt was undone.
`BroadcastStagesTest.aWindowMissesNoChangeIfItIsClosedByASenderWhoseClockFellBehindInTheOutage` showed that.

**Test.** `BroadcastStagesTest.aWindowSeesTheRowsOfTheEventThatClosedItThoughThatNeverReachedItsStage` is expected to fail.
So are the last checks of `aWindowInABacklogSeesNoOlderRowsThanInCalm` and `BroadcastBacklogTest.anOverdueTimerDoesNotStopTheOlderEventsOfItsKey`.
