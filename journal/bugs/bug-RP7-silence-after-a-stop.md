# RP7. After a stop, timers fired ahead of the events that would have cancelled them

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of 9d552cb60. 200 devices reported twice a second, and a timer in processing time reported any that was silent for 15 s. The only worker was away for 25 s. All 200 were then reported.

## Cause
A range fired every timer that was due by the time of day before its next event, however old that event was.

## Fix
A job's timer now fires where the input ended when it was first seen to be due, through earlier stages too. [The decision](../decisions/timers-after-their-input.md) has the design.
The same test now reports 0 of 200. `TimersAfterInputTest`, the check of twins and the test kit's `StoppedJobTest` keep it so.
