# L5. A broker's outage blocks an output that retention has emptied

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested commits, outputs, inputs and the Kafka client.
On real processes, the dead-letter partition was empty, its leader was replaced after 14 s, and one bad record came in between. `status` then said that records had been deleted or compacted, though none had been meanwhile.

## Cause
In an empty partition every later epoch begins at the log's start, which `ProducerTrace.Scan` takes to mean that the place has been deleted. `OutputQueue` also counts a batch as perhaps written after a request that never left.

## Fix
The case that was reported is fixed. The Kafka client now says when a batch never left, as when the partition has no leader or its broker refuses connections, and such a batch is not in doubt.

A request that did leave, for a leader that was then replaced, is fixed too. The Kafka client tells the last leader epoch that it sent a batch to. If that is the floor's, the term is not fenced, and the partition is exactly one epoch further,
the floor holds under the new epoch. Either the same broker still leads, and its log has not gone back, or another does, and it has had none of the requests. Offsets that are gone after the floor are a doubt as before. It costs one more search, and no format changed.

That left two or more elections, and a finisher, which could not know where the worker's requests went. [Firm floors](../decisions/bound-batches.md) have replaced the second fix, and cover those too.

## Test
`OutputOutagesTest.anOutputThatRetentionHadEmptiedGetsThroughAnOutage` passes, with an outage that the client notices before it sends.
`anOutputThatRetentionHadEmptiedGetsThroughAnOutageThatSwallowedARequest` has the fault that it had before, and fails without the second fix. `aSwallowedRequestIsStillInDoubtIfOffsetsPastItsFloorAreGone` is its control.
`anOutputThatRetentionHadEmptiedGetsThroughAnOutageWithTwoElections` and `anOutputThatRetentionHadEmptiedGetsThroughRestartsDuringWhichItsWorkerDies` need firm floors.
The first reproduction was run again, with real processes. The dead letter was published once, with no operator.

## Attacked
No way was found by reading for `NOT_SENT` to be said of a batch that left. The client never sends a batch twice, each attempt has its own record of having left, which is set for all the batches of a request just before it is sent,
and a later `NOT_SENT` does not undo an earlier doubt. With `NOT_SENT` counted as a doubt again, the first test fails.

The argument holds for the broker's answers alone, but a publisher could know more. If its unanswered requests all went to the floor's leader, and the one election since chose another broker, nothing can have been written below the floor.
That covers a single crash of a leader, and is the second fix above. The simulator now refuses a batch that was sent before an unclean election, if that was the only one since, because the batch went to another broker.

The second fix could publish twice, when an earlier request had gone to the leader before the floor's. That is fixed as [H21](bug-H21-floor-outlasts-an-earlier-leader.md).
Three other ways were only reasoned through. A reassignment keeps the log or picks another broker. A broker that comes back with a shorter log takes two epochs, since the partition has no leader in between, or on Kafka 3.9 none, which is [I10](bug-I10-lost-output-tail-on-kafka-3-9.md).
`outputs.pml` has neither brokers nor leader epochs, so `leaders.pml` states the rule.
