# OP4. Timers that an upgrade added did not fire until it was over

**Fixed.** Stall.

## How it showed
Found in an outside test of 47b3386f1. New code added a timer of one second behind a `keyBy`. While one worker had the old code, none of 4,653 fired.

## Cause
Each worker decided by its own code whether to send the marks of its input clocks.

## Fix
Every worker sends them to the stages that the log allows to have timers; see [the decision](../decisions/only-evidence-moves-the-input-clock.md). A worker of 47b3386f1 still goes by its code, so upgrade Tidewater first and the job afterwards.

## Test
`TimersAwaitEvidenceTest.timersThatAnUpgradeAddsFireWhileAnotherWorkerStillHasTheOldCode`.
