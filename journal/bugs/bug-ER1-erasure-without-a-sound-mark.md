# ER1. In two cases, timing still decides whether an erasure drops a late record

**Open.** Whether `erasedBy` drops an old record can depend on timing if the record is an earlier window's correction, or is among the first of a partition that its topic has just gained.

Found while fixing [JB5](bug-JB5-erasure-differs-in-a-backlog.md).

**Cause.** A new partition begins with the watermark that the job had when it noticed the growth, which is lower if the job was behind. Until the partition's own records pass that, it decides which of them are late.
And behind a `keyBy`, a window may put a late record into its closing result or into a correction, so there is no one record whose mark could decide.

**What a fix needs.** A watermark for a new partition that follows from the log, although Kafka does not record where in the old partitions a growth came. Windows would have to hold late records as an erasure does.

**Test.** `ErasureInputsTest.theFirstRecordOfANewPartitionHasTheSameFateWheneverTheGrowthIsNoticed` is expected to fail.
