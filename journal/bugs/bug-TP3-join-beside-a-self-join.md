# TP3. A join could not be dropped under load if its stream also fed another join's table

**Fixed.** Rank 3, hang of a change. No release had it.

## How it showed
Found in an outside test of the fixes for graph changes. Each attempt paused the job and failed, with a false cause.

## Cause
Every input fed some join's table, so `DrainPlan` stopped the first, and gave up on the one join that it could have finished.

## Fix
A join whose two sides share a source no longer counts in that order.

## Test
`ClosingCutTest.aJoinIsDroppedBesideOneWhoseTableComesFromTheSameStream`.
