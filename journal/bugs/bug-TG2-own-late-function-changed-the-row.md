# TG2. A job's own function for late events could change the row that a join got

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [TE4](bug-TE4-on-late-replaced.md), who had written none of the code. The function scaled a late price in place, and the table had 300 for 3.

## Cause
That fix gave the same object to the function and then to the joins, with no check between them.

## Fix
At first the joins got the row before the function, which was [TG7](bug-TG7-own-late-function-saw-a-changed-row.md). Each now gets an object of its own.

## Test
`LateRowsTest.whatThatFunctionDoesToTheRowDoesNotReachTheTable` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held.
