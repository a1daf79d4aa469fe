# ER1. Timing can still decide whether an erasure drops a late record

**Fixed.** At feature level 3, the log and the recorded cut of a growth decide whether `erasedBy` drops an old record or a window's correction.

Found while fixing [JB5](bug-JB5-erasure-differs-in-a-backlog.md).

## A window's corrections: fixed
They had no mark, so the erasure judged them as they arrived. They now carry [the turn of the record that caused them](../decisions/late-records-take-turns.md).
All six cases of `LateTurnsTest.anErasureDropsTheLateResultsOfAWindowWhicheverTopicIsAhead` fail without that. At feature level 3 that holds for every window, including those that [KN12](bug-KN12-results-that-depend-on-timing.md) had left out.

## The first records of a new partition: fixed at feature level 3
A new partition began with the watermark that the job had when it noticed the growth, which was lower if the job was behind.

Take a record of the time 500 in the old partition, a record of 100 that was sent after it in the new one, and an erasure at 200.
In one run the topic grew before the 500 was sent. The 100 is then on time, and must count. In the other it grew afterwards, and a job that kept up had already erased the key, so the 100 must be dropped.
Kafka does not record where in the old partition a growth came, so a job that was down finds the same records and timestamps after both.
The leader now [records that](../decisions/the-cut-of-a-growth.md). The two runs still look alike if no controller ran.

`ErasureInputsTest.theFirstRecordOfANewPartitionHasTheSameFateWheneverTheGrowthIsNoticed` fails without the cut.
