# C13. A forward jump of the leader's clock turns the schedule off

**Fixed.** Rank 3, broken promise.

## How it showed
In the simulator, the controllers' clocks were 23.5 hours ahead for ten seconds. They were put right, the leader was replaced, and an operator gave a `rescale`. The schedule's next entry was ignored.

## Cause
`Plans.log` keeps `sizedMillis = max(now, sizedMillis + 1)` in the control log, and `Autopilot.followSchedule` acts only on entries that are later than that.

## Fix
A `sizedMillis` that is over ten seconds ahead of the leader's clock counts as none. So the schedule's present entry is applied again, and the next sizing records the right time.

If instead the leader's clock is set back by more than that, the schedule's entry for the wrong time overrules an operator's `rescale` that seems to lie in the future.

## Test
`OperationsTest.aScheduleIsKeptAfterTheLeadersClockWasAheadForAMoment`, which was an expected failure before the fix.
