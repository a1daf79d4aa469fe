# TO4. An upgrade that changed the clock of a time to live deleted live state

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of savepoints and upgrades, who had written none of the code. An upgrade changed `Ttl.inEventTime(1 day)` to `Ttl.inProcessingTime(1 day)` while event time was two days behind.
A counter that had been written seconds before began again, so the results were 1, 2, 3, 1. The job was healthy.

## Cause
A stored end does not say which clock it is of, and the job's schema was the same for both. The new code compared ends in event time with the time of day.

## Fix
The schema notes the clock of each state that expires. An upgrade or a start from a savepoint that changes it, in either direction, is refused before anything is written. The way on is a new name for the state.

**What it cost.** The schema has a new field, which an earlier build skips. An earlier build noted no clock, so a change that is made in the very step from such a build to this one is not refused. The changelog says to keep the clock in that step.

## Test
`CompatibilityTest.aTimeToLiveMayChangeItsLengthButNotItsClock` has a value, a list and a map, in both directions, and fails without the fix. The tester's case was run again, and the new worker was refused.

## Attacked
A job whose workers were moved to this build before its controllers had no clock noted, which is [TA5](bug-TA5-clock-that-was-never-noted.md).

A new tester, on real processes, tried a direct start, an import and three orders of changing builds, and found [TA1](bug-TA1-import-changes-a-clock.md) and [TA5](bug-TA5-clock-that-was-never-noted.md).
