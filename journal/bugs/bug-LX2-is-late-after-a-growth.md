# LX2. After a growth, `isLate` misses late events

**Fixed** by a new method. Once an input has gained partitions, `timers().isLate(millis)` goes by the lowest watermark of the range's partitions. It can be false for an event that is late in its own partition, and a function had no other way to ask.

Found in an outside test on real processes. A job with no `lateTo` went from two partitions to four, and `isLate` was false for all 80 events that were two seconds behind their partition's watermark. Without the growth it was true for all. d85756c7 has the bug too.

**Cause.** `TimerChanges` asks the range's watermark, which also fires the timers. `MergedInput` fixes that for a whole batch, at the lowest of its sources'. The fix of [TW6](bug-TW6-lateness-after-a-growth.md) covers only what goes to the late topic.

**Tried.** In a stage with no late topic, we had `isLate` also ask the watermark of the event's own partition. The late event was then called late, but a right job became wrong.
A true answer also tells a function that its key's timers up to that time have fired. One that sorts events holds each until its timer, and passes a late one on at once.
Given 100, 500 and 300 beside a quiet partition, it emits 100, 300 and 500, as it does without a growth. With the attempt it emitted 300 first, while the timer of 100 still waited. So the attempt was undone.
`MarkedRecords`, `CorrectionRule` and `Chain` rely on the same meaning.

**Fix.** The two questions have a method each. `Context.isLateEvent()` asks the event's own partition, and `isLate` still says what has fired. A job that asks `isLate` about its event must change to the new method.
We did not hold a late event until the range's watermark has reached the one that it met. A key that sends 500 and 400 to its old partition and then 300 to its new one would have timers fire past the 300, which is on time.

**Test.** `IsLateAfterAGrowthTest.aFunctionIsToldThatAnEventIsLateByItsOwnPartition`. `noTimeIsCalledLateBeforeTheKeysEarlierTimersHaveFired` guards against the attempt.
