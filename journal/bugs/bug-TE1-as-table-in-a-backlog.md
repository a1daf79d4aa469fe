# TE1. Compaction during the first load of an `asTable()` gave a wrong join

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester who attacked the fix of [TB1](bug-TB1-table-in-a-backlog.md), and had written none of the code. With `asTable()` in place of `Pipeline.table`, `joinAsOf` still priced a reading at 10 cents where the tariff had been 20.

## Cause
The engine knew a table by its taking tombstones, which the source of an `asTable()` never does.

## Fix
A join as of event time, or `changes()`, has the sources of such a table say `needingWholeBacklog()`. They then block at any gap, unless they say `acceptingCompaction()`.
The cost is that of TB1, and one more component of `Stage`.

## Test
`CompactedTableTest.ANewJoinAsOfEventTimeWithAFlowAsItsTable` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, and tried aborted transactions, a compacted backlog and the way out. They held.
