# C13. A forward jump of the leader's clock turns the schedule off

**Open.** Rank 3, broken promise. After the leading controller's clock has been ahead for a moment, the schedule is ignored until that time has really come, and `status` shows no problem. Rescale by hand until then, and let the controllers' clocks be slewed and not stepped.

## How it showed
In the simulator, the controllers' clocks were 23.5 hours ahead for ten seconds. They were put right, the leader was replaced, and an operator gave a `rescale`. The schedule's next entry was ignored.

## Cause
`Plans.log` keeps `sizedMillis = max(now, sizedMillis + 1)` in the control log, and `Autopilot.followSchedule` acts only on entries that are later than that.

## Fix
Nothing has been tried yet. Treat a `sizedMillis` that lies in the future as void, and use a counter for the check in `Autopilot.resize` of whether it was overruled.

## Test
`OperationsTest.aScheduleIsKeptAfterTheLeadersClockWasAheadForAMoment` is expected to fail. Its control, `aScheduleIsKeptIfNoClockJumps`, passes.
