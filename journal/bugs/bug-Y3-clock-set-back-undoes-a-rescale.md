# Y3. A clock that was set back undid an operator's rescale

**Fixed.** Rank 3, broken promise.

## How it showed
Found by a reviewer who attacked the fix of [C13](bug-C13-clock-jump-stops-the-schedule.md).
It came with the fix for [C13](bug-C13-clock-jump-stops-the-schedule.md), and the simulator shows it. A job with a schedule was rescaled from 5 workers to 7. The leader's clock was then set back by an hour, and the job went back to 5 at once.

## Cause
A sizing that seemed to lie in the future counted as none, so the schedule's present entry was applied again.

## Fix
That is now done only if the job has the size that the schedule gives for that future time. Any other size stands until the next entry falls due by the leader's clock.

No leader can tell which of the two clocks was wrong. So if a clock is set back across an entry and left there, that entry falls due a second time.

## Test
In `OperationsTest`, `aClockThatIsSetBackDoesNotUndoAnOperatorsRescale` and `aScheduleGoesOnAfterARescaleUnderAClockThatWasAhead` fail without the fix. `whatAScheduleDidUnderAClockThatWasAheadIsUndone` keeps what C13 gained.

## Attacked
With the fix taken out, its two tests failed. The operator's size also stood when the controllers restarted under the wrong clock, and a second rescale under that clock stood once it was put right.
