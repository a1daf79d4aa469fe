# K23. A batch is repeated if its topic is wiped while a copy is on its way

**Open.** Rank 2, wrong answer. If an output is re-created, or emptied and then reassigned, within five minutes of a failover, a batch that a cut or a freeze held back can be written again. Do neither until the output's `message.timestamp.before.max.ms` has passed since the last failover.

## How it showed
In the simulator, a worker's batch was held in its socket and the finisher published it. Five seconds later the topic was re-created, or purged and reassigned. When the cut healed, the record came again.
The rest of this report, a copy that arrives after the producer has expired, is fixed as [B3](bug-B3-held-back-batch.md).

## Cause
The limit on old stamps relies on a broker forgetting a producer only by age. A wiped partition forgets it at once, while the late copy's stamp is still young. A re-created topic also lacks the limit until a worker next looks.

## Fix
Nothing has been built. From Kafka 4.1 on, a request that has left names the topic's id, so a re-created topic refuses it. The simulator does not imitate that. Naming the id of the batch's floor would extend it to a sender that froze before it had found the leader.
For a purged and reassigned partition the broker has nothing left to tell the copies apart. There the finisher would have to wait out the limit before it publishes, which would make such a failover take five minutes.

## Test
`LateOutputTest.aBatchThatACutHeldBackIsNotRepeatedInATopicThatWasWipedMeanwhile` is expected to fail, in both ways.
