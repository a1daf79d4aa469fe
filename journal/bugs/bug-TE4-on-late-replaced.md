# TE4. A join replaced the author's own `onLate`

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester who attacked the fix of [TK12](bug-TK12-late-change-of-as-table.md), and had written none of the code. A source had a function for its late events, which emitted corrections. Once its flow was joined as a table, that function was never called.

## Cause
The join sets `onLate` too, and the builder kept only the last. `Pipeline.table` had always done the same.

## Fix
The builder now keeps every such function, and calls them in turn. A job that set it twice to replace the first now has both called.

## Test
`LateRowsTest.theAuthorsOwnFunctionForLateEventsIsStillCalled` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held, and found [TG2](bug-TG2-own-late-function-changed-the-row.md).
