# JX5. A new partition's first events can see a later broadcast table

**Open.** An event that reaches an input's new partition before the job has noticed the growth can see a broadcast table that is a few seconds too late.

Found by reading, and shown in the simulator only. PR86 holds. In d85756c7 every event sees the latest table.

**Cause.** A range goes on confirming the ends of its old partitions until it notices the growth. That takes up to a second, or 10 s at 960 partitions. Its successor applies `BroadcastPast.sentAfterMillis` to the new partition too.
A sound event there then looks stamped too early, and sees the table of its reading. By the code, the job asks instead if the switch takes over 15 s, and the range allows for that seeming error for ten minutes.

**An attempt that failed.** A growth set that time back by 2.5 s, and the sound event got its row. But a slow sender that began in the new partition then missed an acknowledged change, which breaks PR86.
New senders are the first to use a new partition, so the attempt was undone. `BroadcastNewSourcesTest.aSlowSenderThatBeginsInTheNewPartitionMissesNoChange` showed that.

**What a fix needs.** Each confirmation must also deny a growth, as a join's does. That is one more question to Kafka in each round.

**Test.** `BroadcastNewSourcesTest.anEventThatReachedANewPartitionBeforeTheJobKnewOfItSeesTheRowOfItsTime` is expected to fail.
