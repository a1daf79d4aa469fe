# TG2. A job's own function for late events could change the row that a join got

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [TE4](bug-TE4-on-late-replaced.md), who had written none of the code. The function scaled a late price in place, and the table had 300 for 3.

## Cause
That fix gave the same object to the function and then to the joins, with no check between them.

## Fix
The joins now get the row first, and the function counts as the last branch. So it may change the row. If a `map` before such a join changes a late row in place, the range now blocks, as it does for any branch but the last.

## Test
`LateRowsTest.whatThatFunctionDoesToTheRowDoesNotReachTheTable` fails without the fix.
