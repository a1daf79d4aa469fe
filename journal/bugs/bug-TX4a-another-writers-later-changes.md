# TX4a. After an outage of Kafka, an event can see another writer's later changes

**Stated.** No reader can be right in every run, so [the guarantees](../../docs/guarantees.md#the-order-of-two-topics) state the rule. [The argument was checked](../decisions/what-the-job-cannot-know.md) by a reader who had not written it.

If several writers deliver the changes of a broadcast table that they have kept through an outage of Kafka, an event from that outage can see changes that were sent later in it.

Found in the rerun of [TX4](bug-TX4-two-writers-and-a-stalled-broker.md) on real processes, where 613 of 5,662 events saw a later row. In d85756c7, 2,660 of 6,016 did.
PR86 holds. But clocks were sound, so the rows differ from those of an undisturbed job, and from the changes "whose Kafka timestamps are not after its own" that the manual gives a backlog.

**Cause.** A version is a prefix of the partition. An event that sees the second writer's first change also sees all that the first writer delivered before it.

**An attempt that failed.** A lookup passed over its key's changes within the prefix that were stamped after the event. That gave the right row here.
But a change from a writer whose clock is fast, followed by one from a sound writer, leaves the same timestamps in the log. An event that was sent after both then missed the first, which breaks PR86. So the attempt was undone.
`BroadcastClocksTest.anEventMissesNoChangeOfAFastWriterThatASoundOneHasFollowed` showed that.

**Why it cannot be fixed.** We thought that commits could record which offsets were delivered after an outage. But a sender whose clock is slow, and who answers the change, leaves the same log and the same arrivals, and it must see the change.

**Test.** `BroadcastClocksTest.anEventSeesEveryChangeThatAnotherWriterDeliveredFirst` asserts the rule.
