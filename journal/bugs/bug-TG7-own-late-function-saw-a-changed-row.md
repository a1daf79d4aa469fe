# TG7. A job's own function for late events saw a row that a map had changed

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [TG2](bug-TG2-own-late-function-changed-the-row.md), who had written none of the code. A `map` before a join scaled a late price in place. The function then published 300 for 3, or the range blocked.

## Cause
That fix only turned the order round. The joins and the function still shared one object.

## Fix
A stage now has a list of functions for late events, and the engine decodes the record afresh for each. That costs one more decoding of a late event.

## Test
`LateRowsTest.thatFunctionDoesNotSeeWhatAMapDoesToTheRow` fails without the fix.

## Attacked
A new tester, on real processes, reran the first cases, and gave a stage three such functions, of which two change the row. Each got its own.
