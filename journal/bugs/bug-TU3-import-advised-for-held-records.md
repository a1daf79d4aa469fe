# TU3. PB10's refusal advised a stop and an import that could not work

**Fixed.** Rank 3, advice that led to an outage. No release had it.

## How it showed
Found in an outside test of the fixes for backups, skips and upgrades. Behind `inTimeOrder()`, the operator stopped the job as told, and the import then failed on a held record.

## Cause
An erasure's held records have another type than those of `inTimeOrder()`.

## Fix
In that case the refusal offers only a new name.

## Test
`GraphDiffTest.aFunctionCannotGainAnErasureThatWouldMissItsTimers`.
