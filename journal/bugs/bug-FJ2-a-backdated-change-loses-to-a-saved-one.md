# FJ2. After a restore, a backdated change loses to one that is in the savepoint

**Fixed.** No release has it for joins of tables or rankings, where it came with the fix of [OD1c](bug-OD1c-table-operators-keep-a-stale-row.md).

## How it showed
It was found in an outside test of 636c15f11, on real processes. A row's change was stamped five minutes back, and saved. Its next change was stamped ten minutes back. After a restore, 9 of 20 re-keyed rows kept the first for good.

## Cause
A restore's gap begins at the last commit of its partition, which may be old. So the two windows overlapped, and the timestamps decided.

## Fix
A change that was seen to arrive comes before a backdated one that was found more than `SourceTime.PROMPT_MILLIS` later. That compares times, so two such changes within that time of each other still go by their timestamps. [The decision](../decisions/the-order-of-a-rows-changes.md) has the whole rule.

## Test
`OrderOfRowChangesTest.keepsABackdatedChangeThatFollowsAnotherOnceTheTicksAreLost`, with a planted bug.
