# OD10b. Timers that wait for over six minutes can see later broadcast rows

**Open.** It is what is left of [OD10](bug-OD10-moves-blur-the-steps-of-waiting-windows.md). The job is healthy.

## How it shows
A table changes at least ten times a second, while a range's watermark waits for a partition that is blocked, idle or far behind. Its timers can then see a table that is later by about a two-thousandth of the wait, which is 1.6 s after an hour. They never see an earlier one.

## Cause
A range keeps 4,096 steps. Beyond that, `TurnSteps` joins them on a wider grid.

## What a fix needs
The ticks have the cut of each time, but not the watermark. So a lost step can be found again only from the records that made it, in the job's input, which a later stage does not read. [The decision](../decisions/steps-on-a-grid.md) has the other options.

## Test
`TurnStepsTest.soIsAnHour` is expected to fail.
