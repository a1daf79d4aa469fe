# G7. `--recover-job` woke a job that had stopped for good

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a reviewer who attacked the fix of [K6](bug-K6-purged-control-log.md).
In the simulator, a job was stopped at a savepoint, and its nodes were switched off as soon as that was complete. Its control topic was then deleted, and it was started with `--recover-job`.
It went on processing, and published 60 results that a job from the savepoint publishes too.

## Cause
The copy of the control state is made up to a failure timeout after a savepoint ends, so a controller that is stopped at once never makes it, however much later the log is lost. A stop begins no epoch, so the journal does not show it either.

## Fix
Before the savepoint's manifest, the leader uploads the note `INSTANCE.stopped.SAVEPOINT` (`StopNotes`). A recovery that finds it logs the stop again. It costs one small object for each job that is stopped.

## Test
`StopAtSavepointTest.aStopOutlastsTheRecoveryOfTheControlLogFromAnOlderCopy` had 120 results for 60 without the fix.

## Attacked
With the fix taken out, its test failed. The stop held through two recoveries in a row. A stop that was given up before it was final left no note, and the recovered job went on.
