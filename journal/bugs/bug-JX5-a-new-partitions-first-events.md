# JX5. A new partition's first events can see a later broadcast table

**Fixed.** An event that reached an input's new partition before the job had noticed the growth could see a broadcast table that was a few seconds too late. It now gets its cut from the ticks, which deny a growth.

Found by reading, and shown in the simulator only. PR86 holds. In d85756c7 every event sees the latest table.

**Cause.** A range goes on confirming the ends of its old partitions until it notices the growth. That takes up to a second, or 10 s at 960 partitions. Its successor applies `BroadcastPast.sentAfterMillis` to the new partition too.
A sound event there then looks stamped too early, and sees the table of its reading. By the code, the job asks instead if the switch takes over 15 s, and the range allows for that seeming error for ten minutes.

**An attempt that failed.** A growth set that time back by 2.5 s, and the sound event got its row. But a slow sender that began in the new partition then missed an acknowledged change, which breaks PR86.
New senders are the first to use a new partition, so the attempt was undone. `BroadcastNewSourcesTest.aSlowSenderThatBeginsInTheNewPartitionMissesNoChange` showed that.

**Fix.** A tick that denies a growth lacks every record of the new partition, so it begins their window. See [the decision](../decisions/cuts-and-turns-for-lookups.md). If no controller ran, those events lie in a gap, and get the later table as before.

**Test.** `BroadcastNewSourcesTest.anEventThatReachedANewPartitionBeforeTheJobKnewOfItSeesTheRowOfItsTime` failed before.
