# KN4b. A window's result in a backlog can see a later broadcast table

**Open.** In a backlog, a timer in event time or a window's result sees the latest broadcast table, which can be later than in calm. Once any timer has looked at a table, the rest of its key's backlog sees no older one.

Found by reading the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md).

**Cause.** A watermark does not say when the event that raised it was sent. A guess from the range's own events gave rows that were too old ([BV3](bug-BV3-a-window-sees-an-old-table.md)).
Overdue timers in processing time fire before the backlog's events ([BV2](bug-BV2-an-overdue-timer-stops-lookups.md)).

**What a fix needs.** Marks that carry the times of sending, with a step for each change of a table. A backlog's commit sends only one mark today. That has not been built.

**Test.** `BroadcastStagesTest.aWindowSeesTheRowsOfTheEventThatClosedItThoughThatNeverReachedItsStage` is expected to fail.
So are the last checks of `aWindowInABacklogSeesNoOlderRowsThanInCalm` and `BroadcastBacklogTest.anOverdueTimerDoesNotStopTheOlderEventsOfItsKey`.
