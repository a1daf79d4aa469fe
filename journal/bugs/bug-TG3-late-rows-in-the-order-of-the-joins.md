# TG3. Late rows took a flow's branches in another order, and blocked a sound job

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of the fix of [TE2](bug-TE2-late-row-mapped-twice.md), who had written none of the code. A flow's last branch changed its rows in place, which is allowed. Its join was written first, and the first late row blocked the range.

## Cause
A branch was attached for late rows when a join first asked for them.

## Fix
Each branch reserves its place when it is described. It costs nothing.

## Test
`LateRowsTest.itTakesTheBranchesInTheirOwnOrderAndNotInThatOfTheJoins` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held.
