# OD5. A later stage's timers fired while the job asked about a growth

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. `input-grew` was answered after 45 s. By then a later stage had reported 100 of 100 paid orders as unpaid.

## Cause
The blocked range counted as unreadable. After 30 s its marks passed the time of day on.

## Fix
The patience is deleted; see [the decision](../decisions/only-evidence-moves-the-input-clock.md).

## Test
`TimersAwaitEvidenceTest.aLaterStagesTimerWaitsWhileAGrowthIsAskedAbout`.
