# TK1. An outage and a compacted table gave wrong joins

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the earlier fixes, who had written none of the code. On real processes, a table's topic was compacted while the worker was down.
`joinAsOf` priced a reading at 10 cents where the tariff had been 20. With a tombstone that was cleaned away unread, a plain join kept the deleted row for ever. The job was healthy in both runs.

## Cause
The fix of [K14](bug-K14-compacted-input.md) let every table pass every gap, on the belief that a table needs only each key's latest record. A join as of event time needs every version, and compaction does not leave a tombstone for ever.

## Fix
A table accepts compaction by itself only if nothing uses its `changes()` and no join with it goes by event time. Otherwise it blocks at a gap like any stage, unless its author says `acceptingCompaction()`.

A stage that accepts compaction and takes tombstones passes a gap only if its records were appended within the topic's `delete.retention.ms`. Records' stamps cannot show that, since senders choose them and the records are gone.
But whatever lies past an end that a read has seen was appended after that read. A range keeps that time for its position in its checkpoint (`unreadSinceMillis`), so it passes through failovers, moves and savepoints, and stays fresh on a quiet table.
Raising `delete.retention.ms` is the way on, and `status` says by how much.

With that alone, the first reproduction still gave its wrong result, in an unhealthy job: the table was blocked, and the plain join went on with the old row.
So whenever a table reports that it has lost input, for any cause, its streams now [wait for it](bug-K39-join-before-its-table.md) as in a new job, until it has caught up.

**Cost.** Checkpoints have one more field, which older builds skip. Each read with such a gap asks for the topic's setting, which takes the right DescribeConfigs.
A reader cannot tell what a gap held, so a table also blocks where no tombstone was lost. The time is unknown after an import, a repartitioning or a savepoint of an earlier build, and until the range has caught up it then blocks at any gap.

**Not covered.** In the moment after an outage before the leader hears of the block, a plain join's waiting records race with the table's, as they do after any outage.
The setting is taken as it is at the read, so one that was lower during the outage is missed.

## Test
`CompactedTableTest` has both cases, which fail without the fix, and a short outage of a long-quiet table, which must not block.
The first reproductions were run again on real processes. Both block with no wrong result, and the control with no outage passes.

## Attacked
A tester found that both cases were left in a new job's backlog, which is [TB1](bug-TB1-table-in-a-backlog.md).

A new tester, on real processes, tried a quiet table, a lost tombstone, a start from a savepoint, and a catch-up through 2.4 million compacted offsets with four rescales. They held. A first load did not, which is [TB1](bug-TB1-table-in-a-backlog.md), and the way out had a fault, which is [TB2](bug-TB2-way-out-blocks-again.md).

Another blocked each table of a chain of joins by retention, under load, and then rescaled, killed nodes, took a savepoint and ran `reset-input`. All 46,250 results came once and in order, and none had an old row.
