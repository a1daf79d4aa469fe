# TE5b. In a gap, a slightly slow sender misses the changes of a slightly fast writer

**Fixed.** It is what the fix of [AU2](bug-AU2-a-clock-that-was-always-slow-misses-changes.md) had left.

## How it showed
It was found in an outside test of 00a6ff5ef, on real processes. One sender had always been 300 ms slow, and the table's writer 300 ms fast. After a full stop, all 33 of that sender's lookups missed their change.

## Cause
`SteadySkew` allowed at most 0.4 s for both errors together, and each alone was too small for a `ClockError`. That bound is there because the allowance gives sound senders later rows.

## Fix
The bound counts only for the sender's part. What makes up for the writer's clock gives nobody a later row. The first attempt did that for a writer's error of any size, and `BroadcastClocksTest` showed it kept long after the clock was sound again.

The outside script then still missed behind a `keyBy`. The input's stage had allowed for the sender alone, and the lookup's stage adds nothing to an allowance. So a stage with no table of its own now compares its events with the tables that it sends to.

## Test
`StampsInAGapTest.smallErrorsThatAddUpHideNoChange`.
