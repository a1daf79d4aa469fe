# C13. A forward jump of the leader's clock turns the schedule off

**Fixed.** Rank 3, broken promise.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
In the simulator, the controllers' clocks were 23.5 hours ahead for ten seconds. They were put right, the leader was replaced, and an operator gave a `rescale`. The schedule's next entry was ignored.

## Cause
`Plans.log` keeps `sizedMillis = max(now, sizedMillis + 1)` in the control log, and `Autopilot.followSchedule` acts only on entries that are later than that.

## Fix
A `sizedMillis` that is over ten seconds ahead of the leader's clock counts as none. So the schedule's present entry is applied again, and the next sizing records the right time.

## Test
`OperationsTest.aScheduleIsKeptAfterTheLeadersClockWasAheadForAMoment`, which was an expected failure before the fix.

## Attacked
A clock that was set back undid an operator's `rescale`. The rule above now holds only for a size that is the schedule's own: [Y3](bug-Y3-clock-set-back-undoes-a-rescale.md). The first reproduction is the test, and still passes.
