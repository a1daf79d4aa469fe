# TB1. Compaction during a table's first load gave wrong joins

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester who attacked the fix of [TK1](bug-TK1-compacted-table.md), and had written none of the code. On real processes, a new job's worker was killed while it loaded a large table, and the cleaner ran.
A row that it had read lost its tombstone, and stayed for ever. `joinAsOf` used a version that it had read in place of a later one that was gone. The job was healthy.

## Cause
TK1 kept [K14](bug-K14-compacted-input.md)'s allowance for any gap below the place where the topic ended when the job was created.

## Fix
A stage that takes tombstones has no such allowance. If it accepts compaction, it passes a gap while its first read is younger than `delete.retention.ms`, since no row that it has read can have lost its tombstone sooner.
The first commit that knows that time restates it. If it needs every version, it blocks at any gap, since a reader cannot tell an old gap from a new one.

**Cost.** A new `joinAsOf` on a topic that has already been compacted blocks until its author says `acceptingCompaction()`, which a later upgrade can take back. A table for plain joins blocks if its load outlasts `delete.retention.ms`.

## Test
`CompactedTableTest` has an interrupted load for each kind of join, and both fail without the fix. A plain join must still start on a topic that has long been compacted.

## Attacked
A new tester, on real processes, reran both first cases, which now block with no wrong result. Nineteen new jobs loaded a table that had long been compacted, under kills and rescales, and none blocked or joined wrongly. A table from `asTable()` was not covered, which is [TE1](bug-TE1-as-table-in-a-backlog.md).
