# TE2. A late row was mapped once for each join

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester who attacked the fix of [TK12](bug-TK12-late-change-of-as-table.md), and had written none of the code. A `map` multiplied a price by 100 in place. A late price of 3 was 300 in the first join and 30,000 in the second, or the range blocked on a shared record.

## Cause
That fix built the chain of steps anew for each join, and gave each chain the same object.

## Fix
Each step of `LateRecords` is attached once, and the joins branch off behind it, as they do for records on time. It costs nothing.

## Test
`LateRowsTest.itIsMappedOnceHoweverManyJoinsUseTheTable` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held, and found [TG3](bug-TG3-late-rows-in-the-order-of-the-joins.md).
