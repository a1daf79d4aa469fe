# I6. A disk's probe, and late copies of the control state, were never deleted

**Fixed.** Rank 3, broken promise.

## How it showed
Found by the simulator.
The simulator's seeds 218, 1770 and 1987 failed P5 in a full run of the tests, since the job never came to rest with only the files that it uses. No answer was wrong.

## Cause
The fix of [K43](bug-K43-sick-worker-keeps-its-ranges.md) probes a disk with a file of up to 64 MiB. A worker that crashed in the middle left it, and the next one deleted only runs.

The fix of [K6](bug-K6-purged-control-log.md) deletes the older copies of the control state when it writes one. An upload that had timed out could land after that.

## Fix
A worker that finds the probe's file probes again, which deletes it. The collector deletes all copies in its listing but the newest. Neither costs anything.

## Test
`CollectionRacesTest.theProbeOfADiskThatACrashLeftBehindIsDeleted` and `aCopyOfTheControlStateThatLandsLateIsDeleted`. Both fail without the fix, and the three seeds pass with it.

## Attacked
With the fix taken out, both tests failed. Five late copies at once were all deleted, and `--recover-job` then worked from the one that was left. The copy that the recovered job made replaced it. A job's name cannot make a run pass for a copy, since an instance has no dots.
