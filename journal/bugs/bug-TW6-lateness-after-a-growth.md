# TW6. After a growth, timing decided which events are late

**Open.** Once a table's topic has gained partitions, the time from which a late change counts for `joinAsOf` or `erasedBy` depends on how far the range has read its other partitions.

Found in an outside test on real processes, where only 148 of 203 events beyond their own partition's lateness were late.

## Which events are late: fixed
**Cause.** `JobCall` compared the event with the range's watermark, which is the lowest of its partitions'.

**Fix.** At feature level 2 it also compares the event with its `SourcePlace`. The late topic's reason gives that partition's watermark. This holds for tables too.
A new partition's first records go by [the cut of the growth](../decisions/the-cut-of-a-growth.md).

**Test.** All four cases of `LateAfterAGrowthTest` fail without the fix. They include a backlog and restarts. On real processes, with a quiet new partition, 304bd8cc0 set aside none of 203 such events, and the fix all of them.

**Cost.** Each event of a grown input is looked up in its batch. Nothing is stored or sent, so the cost is the same at 320 workers and 960 output partitions. It was not measured.

## The time of a table's late change: not fixed
Such a change counts from just after the range's watermark, or from its own time if that is later.

**Tried.** We gave it the time just after its own partition's watermark. The two runs of the test below then agreed, but a right job became wrong.
A key's change of the time 100 met the watermark 499. The topic grew while the job was down, and the key's next change, of 300, was on time in the new partition. The older change took effect at 500, and replaced the newer one for good.
So the attempt was undone, and `LateChangeAfterAGrowthTest.aLateChangeDoesNotReplaceTheOneThatItsKeySentNextToANewPartition` guards against it.

**Left to try.** Give a table's changes source marks, and let each pull its key's earlier ones ahead, as a stream's records do. That changes what joins and erasures store.

**Test.** `LateChangeAfterAGrowthTest.aLateChangeCountsFromTheSameTimeHoweverFarBehindTheOtherPartitionIs` is expected to fail.
