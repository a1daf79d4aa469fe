# CN3. At a scheduled growth, `wanted_machines` falls back for a moment

**Fixed.** A scaler that looks just then removes the pods that it had warmed for the peak.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A schedule grew a job from 1 to 4. At the entry's time the figure was 1 until the plan was made: up to 0.25 s with no fault, and over 3 s while a spare hung. `scale-pods` set the replicas from 4 to 1, and back 3 to 6 s later.

## Cause
`Schedule.soonNeeded` counts only entries that lie ahead, and `Autoscaler.capacity` adds nothing for one that is due and not yet followed.

## Fix
The figure also counts the entry that is due and has not been followed yet.

## Test
`MisleadingControlTest.alsoIfTheScheduleOrdersIt`.
