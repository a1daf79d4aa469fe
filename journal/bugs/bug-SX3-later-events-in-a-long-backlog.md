# SX3. In a long backlog, later events cancelled timers

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. A job that was 90 s behind missed 24 to 83 silences.

## Cause
`SteppedTime` keeps 512 steps. When full it dropped every other one, and so thinned the oldest again and again.

## Fix
The ticks give the steps that the range has forgotten, as for [SX2](bug-SX2-later-events-after-a-move.md). For where there are none, `SteppedTime` now drops steps where they are closest, so its holes grow only in proportion to the backlog.

## Test
`TimersBeforeLaterEventsTest.inABacklogOfMinutes`, and `SteppedTimeTest.theOldestStepsAreThinnedNoMoreThanTheNewest`.
