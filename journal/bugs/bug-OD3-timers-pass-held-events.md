# OD3. Timers passed the events that a join held

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. A bad record blocked a join's table for 45 s. Once it was skipped, 100 of 100 paid orders were reported as unpaid.

## Cause
The input clock waited for held records for 30 s, and then passed them.

## Fix
The patience is deleted; see [the decision](../decisions/only-evidence-moves-the-input-clock.md).

## Test
`TimersAwaitEvidenceTest.aTimerWaitsForTheEventsThatAJoinHoldsForABlockedTable`.
