# TW6. After a growth, timing decides which events are late

**Open.** Once an input has gained partitions, an event that is beyond its own partition's lateness is counted or set aside by how far the range has read its other partitions.

Found in an outside test on real processes, where 148 of 203 such events were late.

**Cause.** `JobCall` compares the event with the range's watermark, which is the lowest of its partitions'.

**Left to try.** Comparing it with its `SourcePlace`, at feature level 2. A table's late change would need its time from there too. No fix has been tried.

**Test.** `LateAfterAGrowthTest` is expected to fail.
