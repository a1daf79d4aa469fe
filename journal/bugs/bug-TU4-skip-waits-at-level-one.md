# TU4. At feature level 1, a skip of an operator's timer blocks even mended code

**Open.** At feature level 1, `skip-record` of a window's or a join's timer is accepted and then waits for level 2, and its range stays blocked even if you mend the code. Run `raise-feature-level`.

## How it showed
Found in an outside test of the fixes for backups, skips and upgrades. With the job pinned at level 1, a record behind `joinAsOf` failed, and its skip was answered with "Done". Code that no longer failed did not free the range.

## Cause
The controller accepts the order at any level, and the worker then blocks without trying the call.

## What is left
While the level is lacking, the worker should make the call unless it has hung, and spend the order if that succeeds.

## Test
None yet; it was found too late for one.
