# PB3. After a skip of one result of a window `withUpdates()`, that window gave no more

**Fixed.** Loss.

## How it showed
Found in an outside test of d85756c7. A `map` threw for a window's `CLOSED` result, and that timer was skipped. Allowed late events then gave no
corrections, and the cell was never deleted. A skip of one early result ended all early results.

## Cause
The timer's call also marked the window as closed, set the timer that deletes it, and let the next change set an early timer.

## Fix
The call of a [`SkippedTimer`](../decisions/exact-skips.md) does all that, and leaves out only the result. The next result's revision and previous value
follow the last one that was given. A window that d85756c7 has silenced by a skip of its close stays so.

## Test
`SkipsInOperatorsTest.aWindowIsCorrectedAfterItsCloseWasSkipped` and `earlyResultsGoOnAfterOneWasSkipped`.

## Cost
As for [PB2](bug-PB2-skip-drops-a-whole-instant.md), the skip waits for feature level 2.
