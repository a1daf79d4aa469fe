# LX3. A key that a growth moves between old partitions takes its watermark along

**Open.** A growth to a number that is no multiple of the last one moves keys between old partitions. Their first events there are judged by the watermark that their range had when the job noticed the growth. So an event that is on time in its partition can go to the late topic, and a late one can count.

Found in an outside test on real processes, with a growth from two partitions to three. The same log gave the right fates if the worker was down. d85756c7 has the bug too.

**Cause.** `AddedSource.startAfter` starts every added source at the highest watermark of the range that closed, even if the source's partition is old and has a watermark of its own. The two agree again once records sent after the growth have raised the partition's watermark past both.

Below, partition 0 is at the time 100, partition 1 is at 500, and a key that has changed between them sends 200.

## An event that is on time is set aside: two runs look alike
The key goes from partition 1 to partition 0. In one run the topic grew before the 500 was sent. The 200 is then on time, and must count.
In the other it grew afterwards. A job that kept up had already fired the key's timers and published its windows up to 499, so the 200 can no longer count.
Kafka does not record where in a partition a growth came, so a job that was down finds the same log after both. [ER1](bug-ER1-erasure-without-a-sound-mark.md) has the same limit for a new partition.

## A late event counts: a fix is left to try
The key goes from partition 0 to partition 1. Its range begins to read there after the 500, and never sees it. The event counts once, in windows that are still open.

No fix has been attempted. `Growth.Start` could carry the partition's watermark beside its offset, and the source could begin at the higher of the two. That changes the control log and savepoints, and every place that merges or resets starts must keep the watermarks right.

**Test.** `MovedKeysLatenessTest` has a case for each half, and both are expected to fail.
