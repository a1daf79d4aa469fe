# MV6. A new owner with a full cache waited for the paced copy

**Fixed.** With no fault, a range that had moved could stall for seconds, if the job wrote faster than its state was copied.

## How it showed
Seed 9 of the simulator's `TURNS` had a stalled range and no fault, and `1b8eaf44a` turned that check off for copies at a fixed rate. With the check back on, that commit fails the seed again.
Later commits pass it by chance. With all faults left out, 18 of 400 seeds stalled. The three that we traced waited for `memory`.

## Cause
A range whose writes fill the cache is held until it has been flushed. That needs its inherited spans, which still came at the copy's pace, and behind the working set.

## Fix
Such a range reads its spans from the journal as well, with no pacing, as one whose misses are late already did.

## Cost
A range that is held reads each of its spans from the brokers, as after a failover, and `transfer-bytes-per-second` does not limit that. It does not depend on the number of outputs.
At worst, all that a fleet of 320 workers is moving has its spans read once more. Neither the stall nor the fix was tried on real processes.

## Test
The check is on for every scenario. `SimulationTest.aSlowCopyStallsNoRange` runs 60 seeds of `CALM_COPIES`, of which four failed without the fix. `TURNS` is now called `SLOW_COPIES`.
