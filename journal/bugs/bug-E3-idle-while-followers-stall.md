# E3. A partition whose followers had stalled passed for idle

**Fixed.** Rank 1, wrong answer.

## How it showed
Found by the check of the promises.
In the trial `clocks` of [the check of the promises](../runs/promise-checks.md), seed 9220 on `9d58f61`, one broker's clock was stepped back by 40 s. No write was acknowledged for 8 s, and 79 events that had been sent in that time went to the late topics.

## Cause
The leader holds such records above its high watermark, and goes on answering reads at once. `IdlePartitions` confirmed the end with `Log.extent`, which asks the followers only for their metadata, and the leader for its high watermark.
So nothing looked slow, and [the fix of A15](bug-A15-outage-counts-as-idleness.md) did not begin the wait again.

## Fix
An idle watermark now needs `Log.idleExtent`. `ReplicationChecks` asks the leader of every partition of the topic for the end of its log, as Kafka's debugging tools do, and waits up to a second for the high watermark to get there.
If it does not, that counts as an outage, and `status` says that event time waits for a follower. It looks at the whole topic because a sender's other partitions wait behind the stalled one.

It costs a worker that has an idle partition two more requests to each of the topic's leaders every half second. While a follower takes over a second for a busy partition, the topic's quiet partitions do not go idle.

It does not cover a sender that waits behind a stalled partition of another topic, or one that is itself cut off from Kafka. The job cannot tell either from a quiet one.

## Test
`TimeUnderFaultsTest.aRecordThatWaitsForItsFollowersIsNotLate`, in the simulator, fails without the fix. `SlowFollowerIT.noPartitionOfATopicIsIdleWhileARecordWaitsForIt` asks real brokers. The trial `cut-broker` has not been run again.

## Attacked
`SlowFollowerIT` passes on Kafka 3.9 too. In the code of Kafka 3.9.2 and 4.4.0 the question needs only Describe on the topic, which the Read of `deploy/kafka/acls.txt` implies.
It has not been run under those rules. With one of three real brokers killed for good, and a partition that was written to all along, its neighbour's end was confirmed again after 5 s, and stayed so.
