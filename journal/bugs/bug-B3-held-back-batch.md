# B3. A batch that a network cut held back was written again once the broker had forgotten its producer

**Fixed.** Rank 1, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who checked the promises on real processes under faults.
A worker was cut from one broker for 45 s, on brokers that forgot a producer after 20 s, which stood for the usual day. The job failed over and published the worker's
last batches. When the cut healed, the kernel delivered the old copies. 129 results came twice, and a second stage counted records twice in its committed state. The job was healthy throughout.
K23 is an earlier report of the same bug.

## Cause
A broker takes each sequence number once, but only while it remembers the producer. The publisher made up for that by sending only on evidence under ten seconds old.
That ended when the batch was handed to the socket, and it went by the node's own clocks.

## Fix
The broker now refuses a late batch. Each batch is stamped with the brokers' time of its evidence: the commit, or the search, which showed that the partition lacked it.
Each topic that the job writes has `message.timestamp.before.max.ms`, of at most a quarter of `producer.id.expiration.ms`. So a batch is refused long before any copy of it can be
forgotten, wherever it was held up. [The protocol](../../docs/protocol/outputs.md) has the argument. A publisher whose stamp is refused searches again.

Workers check each topic before they process, and every ten failure timeouts. They set the limit if they may, and otherwise wait while `status` says what to set.

Two other ways were weighed. `TCP_USER_TIMEOUT` would not reach a batch in a proxy, or in the queue of a frozen broker. A reader that drops repeats would mend only the topics between stages.

What it cost:
- An operator whose ACLs do not let the job set the limit [must set it](../../docs/operations.md#the-settings-of-outputs). Outputs need DescribeConfigs, and may not use `LogAppendTime`, which ignores the limit.
- Other producers of an output can no longer write records older than the limit, which is five minutes unless an operator chooses more.
- Outputs stall if their broker's clock is further ahead of the journal's than the limit, or if a commit and a write together take that long.
- Each worker makes up to four more small requests for each output in ten failure timeouts. No stored format changed. A result's timestamp is that of its commit, and no longer that of its sending.

What it does not cover:
- A broker also loses a producer when the topic is emptied and then reassigned, or is re-created on a Kafka before 4.1. A copy that arrives after that, and within the limit, is still taken ([K23](bug-K23-wiped-topic-and-a-late-batch.md)).
- A topic that is re-created, or whose limit is removed, is unguarded until a worker next looks.

## Test
`HeldBackOutputTest.aBatchThatACutHeldBackIsNotTakenTwice` stages it. The simulator's `OUTPUTS` job now holds requests back, and freezes workers with their clocks, until producers are forgotten.
It catches the planted bugs `leave-outputs-unguarded` and `stamp-a-batch-as-it-leaves`, each of which undoes half of the fix. The model of outputs now lets a broker forget while a batch is on its way.
`LogContract.aGuardedTopicRefusesABatchThatIsOldEnoughForACopyToBeForgotten` holds Kafka 3.9, 4.4 and the simulator to the rule, and `BlockedOutputsIT` runs a job on an operator's topics.

The first reproduction was run again, with real processes. Nothing came twice.

`SlowKafkaTest` now gives its outputs the real limit of five minutes. Its writes take 10 s and the simulator's day is 45 s, so no limit that is safe for so short a day would let a batch in.
Its producers are still forgotten after 45 s, and it still checks every result.

## Attacked
These held. On a real broker with ACLs, a job that is denied AlterConfigs or DescribeConfigs on an output waits and says what to do (`ShortExpiryIT`).
The metering job of an earlier build, whose outputs had no limit, got one from its new workers and went on.
A job of two stages, on brokers whose default is `LogAppendTime`, was killed under load and started with this build. It waited until each of its three topics had been given `CreateTime`, and then had all 60,000 results once.
`status` named those topics one at a time, and also gave the useless advice to rescale. Both are mended (`OutputOutagesTest.theStatusNamesEveryUnguardedOutputAndAdvisesNoRescale`).

These did not hold, and have pages of their own: a wiped topic (K23), a skipped record (K24), an expiry that may not be read (O1),
and a compacted output under a short expiry ([K26](bug-K26-compacted-output-and-short-expiry.md)).

These were only read. A finisher's old evidence gives an old stamp, which is refused, and its next search starts where the last one ended. A clock that is ahead is lowered by the answer that makes the evidence count.
A limit that was lowered for a short expiry stays low, and the error of a stalled output names the setting.
