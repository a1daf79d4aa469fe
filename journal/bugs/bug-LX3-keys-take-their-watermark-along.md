# LX3. A key that a growth moves between old partitions takes its watermark along

**Fixed** at feature level 3. A growth to a number that is no multiple of the last one moves keys between old partitions. Their first events there were judged by the watermark that their range had when the job noticed the growth, so timing decided which were late.

Found in an outside test on real processes, with a growth from two partitions to three. d85756c7 has the bug too.

**Cause.** `AddedSource.startAfter` started every added source at the highest watermark of the range that closed. That is lower if the range was behind, and it ignores the watermark of an old partition.

**Fix.** The source begins at the highest of the range's watermark, the one that the range has at [the cut of the growth](../decisions/the-cut-of-a-growth.md), and its own partition's.
Below, partition 0 is at the time 100, partition 1 is at 500, and a key that has changed between them sends 200.

| the key goes | a job that kept up | a job that was down | now, both |
| --- | --- | --- | --- |
| from 0 to 1 | counted it | set it aside | set it aside, since it is late in its partition |
| from 1 to 0 | set it aside | counted it | set it aside, since the key's timers up to 499 may have fired |

**What remains.** In the second row, the 200 is on time if the topic grew before the 500 was sent. Only a controller that runs at the growth can tell, to within one poll.

**Test.** `MovedKeysLatenessTest` has a case for each row, and `GrowthCutTest` has moves, restarts, savepoints and second growths.
