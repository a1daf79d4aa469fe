# TK12. A table from `asTable()` lost a late change for good

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the earlier fixes, who had written none of the code. On real processes, a new address was ten seconds late. An order that came eight minutes later was joined with the old one, in a healthy job.

## Cause
The fix of [A3](bug-A3-table-loses-a-row.md) passed late changes on only for `Pipeline.table`.

## Fix
Each flow now knows how its source's late events would pass through its `filter`, `map`, `flatMap` and `keyBy` (`LateRecords`). A join with `asTable()` attaches itself there too. No other branch sees a late event.

In `joinAsOf` a late change must not replace a newer row, which takes the row's time field. After a `map` the join cannot read that, and would have to guess. So such a job is refused when it is built, until it says `asTable(row -> itsTime)`.

That refusal is the cost, and a job whose mapped rows have dropped their time must add it. No format or state has changed.
A late event still reaches no operator with state, so a table of aggregates is without it, as the aggregates are.

## Test
Four of the five cases of `LateRowsTest` fail without the fix. The shop job of `tidewater chaos` has such a table, so its oracle (`Item`, `ShopOracle`) now applies late views as well. It had expected them to be lost.

## Attacked
A new tester, on real processes, reran the first case, which held, and found [TE2](bug-TE2-late-row-mapped-twice.md) and [TE4](bug-TE4-on-late-replaced.md). That tester also checked the shop job's changed oracle, which still demands one exact line for each sale. The old oracle rejects a run of the new code in 1,888 checks.
