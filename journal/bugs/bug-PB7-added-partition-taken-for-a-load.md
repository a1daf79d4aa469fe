# PB7. A restore took a table's added partitions for a first load

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of d85756c7. The topic grew after a savepoint. Every row was then changed, used and deleted. Twelve of 40 orders got the row from before the change.

## Cause
Parts for a new number of partitions lost the age of their unread records. One at offset 0 then looked new, and changes with a later tombstone were left out.

## Fix
They keep the earliest age among the parts that their keys come from. And since [JB2](bug-JB2-deleted-before-the-first-read.md), a stage that resumes has no row left out.

**Cost.** `RestoredJoinTest.aPartitionThatTheTableHasGainedSinceIsNoFirstLoad` fails without the fix.

## Test
None.
