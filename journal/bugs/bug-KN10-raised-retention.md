# KN10. Raising `delete.retention.ms` hid a missed tombstone

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of d85756c7. A tombstone expired during an outage, and the setting was raised before the restart. The deleted row was joined, and the job was healthy.

## Cause
A gap's age was judged by the present setting, and raising that was also the way to say that the job should go on.

## Fix
The leader logs each value that it sees, and savepoints and exports keep the record. The way on is `reset-input --to past-gaps`, which accepts the gaps before the topic's present ends and no later ones. See [the decision](../decisions/the-past-of-a-table.md).

**Cost.** Two cases of `CompactedTableTest.APlainJoin` and one of `RestoredJoinTest` fail without the fix. Another raises the setting in time, and must not block.

## Test
One question to Kafka every 10 s for each table, from the leader alone, so the same at 320 workers and 960 partitions. The control log gains a record only when a value changes.
A setting that is raised in time while no controller runs looks like one that was raised too late, and the job asks. One that is lowered and raised again between two looks is not seen.
