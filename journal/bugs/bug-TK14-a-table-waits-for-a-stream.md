# TK14. After two joins in a row, a third join's whole backlog was joined with nothing

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of clients and connectors, who had written none of the code. Orders were joined with customers and then with payments, and payments were joined with customers.
All 1,000 payments of a backlog got no customer, and the job was healthy. With the last two statements swapped, all were right.

## Cause
The fix of [K39](bug-K39-join-before-its-table.md) has every source before a join's stream wait for its table. That took in the table of an earlier join, so customers waited for payments.
The wait of payments for customers would then have made a circle, and was dropped.

## Fix
The search for sources now follows only the stream of an earlier join, since a change of its table gives no result. It costs nothing.

## Test
`SilentMistakesTest.soDoesOneWhoseTableHasBeenJoinedOnTheWayToAnotherJoin` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, and no record of 2,000 lacked its row.
