# KN4b. A window's result in a backlog can see a later broadcast table

**Open.** Most of it is fixed: a timer in event time has [the cut of the step that fired it](../decisions/cuts-and-turns-for-lookups.md). About one seed in fifteen of the twins' trait `LOOKUP_BY_A_TIMER` still gives a timer a later table than it may see.

Found by reading the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). In a backlog, every timer in event time saw the latest table, since a watermark did not say when the event that raised it was sent.

**What is left.** Behind a `keyBy`, a timer sees at least the highest cut that its range has released, and a step's due time can be later than its cut needs. Records with later cuts are then released before the timer fires.
- A range that is behind reads its home partition before one that was added. A record there can be on time although the added partition had passed it in calm. The watermark must wait for that record's turn. The traces of seeds 31 and 33 had the right cut in the step, a due time 2.6 to 5 s later, and a grown input; the rest of this account is from reading.
- Seeds 107 and 116 were 0.1 and 0.2 s beyond the bound, behind two stages with tables. They have not been traced.

**What a fix needs.** A range should read its sources in the order of their turns, and a timer behind a `keyBy` should have its key's floor, not its range's. The second needs a further stored floor.

**An attempt that failed.** cd508576d gave a first stage's timer the time of the event that had raised the watermark past it, if that event was the range's own.
With sound clocks, a window in the first stage then gave the results of calm, after a pause and after a failover. A window behind a `keyBy` did not change.
But timers then shared [BV6a](bug-BV6a-a-wrong-clock-that-nobody-saw.md): a window that a slow sender closed missed an acknowledged change, which it sees in d85756c7. So the attempt was undone.
`BroadcastStagesTest.aWindowMissesNoChangeIfItIsClosedByASenderWhoseClockFellBehindInTheOutage` showed that.

**Test.** `TwinsSimulationTest.eachExemptTraitStillMeetsItsBug` expects the trait to fail. `BroadcastStagesTest.aWindowInABacklogSeesTheRowsOfCalm`, `aWindowSeesTheRowsOfTheEventThatClosedItThoughThatNeverReachedItsStage` and `BroadcastTurnsTest` cover what is fixed.
