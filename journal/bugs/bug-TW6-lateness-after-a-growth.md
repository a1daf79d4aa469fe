# TW6. After a growth, timing decided which events are late

**Fixed.** Once a topic has gained partitions, each event is late by its own partition's watermark. At feature level 3 a table's late change also counts from just after that watermark.

Found in an outside test on real processes, where only 148 of 203 events beyond their own partition's lateness were late.

## Which events are late: fixed
**Cause.** `JobCall` compared the event with the range's watermark, which is the lowest of its partitions'.

**Fix.** At feature level 2 it also compares the event with its `SourcePlace`. The late topic's reason gives that partition's watermark. This holds for tables too.
A new partition's first records go by [the cut of the growth](../decisions/the-cut-of-a-growth.md).

**Test.** All four cases of `LateAfterAGrowthTest` fail without the fix. They include a backlog and restarts. On real processes, with a quiet new partition, 304bd8cc0 set aside none of 203 such events, and the fix all of them.

**Cost.** Each event of a grown input is looked up in its batch. Nothing is stored or sent, so the cost is the same at 320 workers and 960 output partitions. It was not measured.

## The time of a table's late change: fixed
Such a change counted from just after the range's watermark, or from its own time if that was later. That depended on how far the range had read its other partitions.

**Tried first.** We gave it the time just after its own partition's watermark. The two runs of the test below then agreed, but a right job became wrong.
A key's change of the time 100 met the watermark 499. The topic grew while the job was down, and the key's next change, of 300, was on time in the new partition. The older change took effect at 500, and replaced the newer one for good.
So the attempt was undone, and `LateChangeAfterAGrowthTest.aLateChangeDoesNotReplaceTheOneThatItsKeySentNextToANewPartition` guards against it.

**Fix.** The change keeps that timestamp, and a source mark has its own partition's watermark. `joinAsOf` and `erasedBy` hold it just after that watermark.
Every change of a key that a growth has moved has a mark too. It pulls the key's late changes ahead to its own time, though none to before its timestamp (`LateChanges`).
The timestamp depends on timing, but it is never later than both the change's own time and that of the change which pulls it, so the result does not.

**Not a ticket.** A stream's late records wait in `MarkedRecords`, and come after the instant of their turn. A change must instead keep its place among the changes of the next instant, as it does in a topic that has not grown. So it waits with those, and only a note is kept apart.

**Test.** `LateChangeAfterAGrowthTest.aLateChangeCountsFromTheSameTimeHoweverFarBehindTheOtherPartitionIs` failed before. `PulledChangesTest` has rows, deletions and erasures that are pulled.

**Cost.** None until a table's topic grows. Then a moved key's changes carry 24 more bytes, and an erasure is sent all of them, where it was sent only deletions. A late change costs a note and a timer while its range is behind its partition.
