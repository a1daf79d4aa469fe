# TU4. At feature level 1, a skip of an operator's timer blocked even mended code

**Fixed.** While a skip waits for feature level 2, the worker goes on trying the call, so mended code frees the range and spends the order.

## How it showed
Found in an outside test of the fixes for backups, skips and upgrades. With the job pinned at level 1, a record behind `joinAsOf` failed, and its skip was answered with "Done". Code that no longer failed did not free the range.

## Cause
The controller accepts the order at any level, and the worker then blocked without trying the call.

## Fix
`RangeProcessor.fireNext` makes the call, unless it has hung or the skip was forced. If it fails again, `status` gives both the error and the advice to raise the level.

## Test
`SkipBelowItsLevelTest`.

## Cost
None without a standing skip.
