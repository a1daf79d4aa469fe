# KN4b. A window's result in a backlog can see a later broadcast table

**Open.** In a backlog, a timer or a window's result can see a later broadcast table than in calm, if the event that made it due went to another range or was filtered out.

Found by reading the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md).

**Cause.** A watermark does not say when the event that raised it was sent. The range goes by its own next event, and by the present if it has none.

**What a fix needs.** Marks that carry the times of sending, with a step for each change of a table. A backlog's commit sends only one mark today. That has not been built.

**Test.** `BroadcastStagesTest.aWindowSeesTheRowsOfTheEventThatClosedItThoughThatNeverReachedItsStage` is expected to fail.
