# K28. A watermark can pass the first records of a new partition that only one broker has

**Open.** Rank 2, wrong answer. If an input with one replica, or written with `acks=1`, gains partitions, windows can close without the first records of the new ones before the job blocks. Give inputs three replicas and `min.insync.replicas=2`, and send with `acks=all`.

## How it showed
It was found by reading. A test on real brokers confirms the cause: with the only broker of an input frozen, the other two are taken as proof that it has not grown. The wrong result itself has not been seen, since it also needs those two to lag behind.

## Cause
A stage with event time uses a read once all brokers but one have said that the topic has no further partition. That is proof only if every acknowledged record is on two brokers.

## Fix
Nothing has been tried yet. Wait for all brokers when the input has one replica or `min.insync.replicas=1`, or refuse such an input for a stage with event time.

## Test
`LoneCopyIT.growthIsNotRuledOutWithoutTheOnlyBrokerThatMayHaveANewPartitionsRecords` is allowed to fail, and did. It depends on Kafka's timing, so it is not required to.
