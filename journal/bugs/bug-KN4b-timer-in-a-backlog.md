# KN4b. A window's result in a backlog could see a later broadcast table

**Fixed.** At feature level 3, a timer in event time has [the cut of the step that fired it](../decisions/cuts-and-turns-for-lookups.md). If nobody saw that record arrive, it sees [the end of the gap](bug-TZ7-a-timer-in-a-gap-misses-a-change.md).

Found by reading the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). In a backlog, every timer in event time saw the latest table, since a watermark did not say when the event that raised it was sent.

With steps alone, 12 of the first 200 seeds of the twins' trait `LOOKUP_BY_A_TIMER` still failed. A timer sees at least what its key has seen, so each cause let some record with a later cut go before the timer.

| cause | fix |
| --- | --- |
| A step that kept a record on time had that record's due time, but the cut of the step before it. The two were joined, so the earlier timers waited too. | The step takes the record's cut. |
| A range that reads several partitions made that step at its own watermark. In a backlog that is far behind the partition's, so a late record held up all the timers after its time. | The step is no lower than the watermark that the record met. A table's late change is checked against the time from which it counts. |
| Such a range fixes its watermark for a whole batch, and its progress went by the records. So the progress overtook the timers that those had fired. | The progress waits for the mark. |
| A late record sets a timer in the past, which lowers the range's mark for a moment. The progress went out with that mark, though it belonged to a higher one. | It is left out until the mark is back. |
| A range holds its watermark still while a timer in processing time is under way, such as a join's. Held records went on meanwhile, past their steps. | Their turns stand still too. |
| A range took all of its home partition before one that was added. A key's events then ran seconds ahead of its timers. | A range with timers takes its records [in the order of their cuts](../decisions/reading-in-the-order-of-cuts.md). |

The twins could not draw the last, since none of their functions passed on both events and timers. The trait `EVENTS_AND_TIMERS_AFTER_A_GROWTH` does, and failed in 11 of 16 seeds with the first three mended.
Three of the 12 seeds had a table's late change in a gap, whose timestamp could not be true. The rule for timers in a gap now covers those, and a fourth whose timer had run at level 2.

**Wrong guess.** "A timer behind a `keyBy` needs its key's floor, and not its range's." The range's floor is right once nothing is released ahead of its timers.

**An attempt that failed.** cd508576d gave a first stage's timer the time of the event that had raised the watermark past it, if that event was the range's own.
With sound clocks, a window in the first stage then gave the results of calm, after a pause and after a failover. A window behind a `keyBy` did not change.
But timers then shared [BV6a](bug-BV6a-a-wrong-clock-that-nobody-saw.md): a window that a slow sender closed missed an acknowledged change, which it sees in d85756c7. So the attempt was undone.
`BroadcastStagesTest.aWindowMissesNoChangeIfItIsClosedByASenderWhoseClockFellBehindInTheOutage` showed that.

**Tests.** Both traits, `LookupsAfterAGrowthTest`, `TurnStepsTest`, `BroadcastTurnsTest` and `BroadcastStagesTest.aWindowInABacklogSeesTheRowsOfCalm`. Only the twins cover the two rules about progress and the turns that stand still, in about one seed of 200 each. Scripted runs passed without them, so they have no planted bugs.
