# CX5. After a recovery of the control log, a range could go back to a snapshot that had been collected

**Fixed.** A recovery keeps only the fallbacks whose runs are in the store.

## How it showed
A tester suspected it of a new build that replays an earlier one's control log. The rule for keeping fallbacks has not changed since before d85756c7, so no released build's log can do that.
In the simulator, `--recover-job` did. If the journal was then lost before any worker had run, `replace-journal --go-back` was applied, and closed the range at runs that had been deleted.

## Cause
The copy of the control log is not made again when a fallback moves, and the collector spares only the latest one.

## Fix
`ControlRecovery` lists the job's objects, and drops each fallback that names a run which is not among them. That includes a savepoint's runs, since the job may have withdrawn its claim. The command is then refused, and advises a savepoint.

**Cost.** One listing of the job's objects in each pass of a recovery. A running job pays nothing.

## Test
`RecoveredFallbacksTest.aRangeDoesNotGoBackToASnapshotThatHasBeenCollected` fails without the fix. Its neighbour shows that a snapshot which is still there is used.
