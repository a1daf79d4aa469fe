# TB2. The way out of a blocked `joinAsOf` table blocked again

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester who attacked the fix of [TK1](bug-TK1-compacted-table.md), and had written none of the code. After an outage of a minute, a table was upgraded to `acceptingCompaction()` as `status` advised.
It blocked at the same gap, and now asked for a `delete.retention.ms` of 59 years.

## Cause
Only a stage that already accepted compaction kept the age of its unread records, so the new code knew none.

## Fix
Every stage that takes tombstones keeps it. That costs a few bytes in their checkpoints.

## Test
`CompactedTableTest.AJoinAsOfEventTime.keepsTheAgeOfWhatItHasYetToRead` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held.
