# L5. A broker's outage blocks an output that retention has emptied

**Open.** Rank 3, outage. If a rare record, such as a dead letter, is sent to a broker that has just frozen or been cut off, and retention has emptied that partition, the output blocks and asks for `resume-output`. Keep such topics' records for ever; if it happens and the record is not in the topic, `--resend` is right.

## How it showed
On real processes, the dead-letter partition was empty, its leader was replaced after 14 s, and one bad record came in between. `status` then said that records had been deleted or compacted, though none had been meanwhile.

## Cause
In an empty partition every later epoch begins at the log's start, which `ProducerTrace.Scan` takes to mean that the place has been deleted. `OutputQueue` also counts a batch as perhaps written after a request that never left.

## Fix
The case that was reported is fixed. The Kafka client now says when a batch never left, as when the partition has no leader or its broker refuses connections, and such a batch is not in doubt.

What is left is a request that did leave, and got no answer. Keeping the log's start with each floor was weighed, and would guess. Take a partition that is empty at offset 1, before and after the outage, with a new leader that does not know the producer.
In one run the request was lost. In the other an unclean election took the log back to 0, the record was written there, and it was then deleted and forgotten. The broker's answers are the same in both, so the output blocks.

## Test
`OutputOutagesTest.anOutputThatRetentionHadEmptiedGetsThroughAnOutage` passes, with an outage that the client notices before it sends.
`anOutputThatRetentionHadEmptiedGetsThroughAnOutageThatSwallowedARequest` has the fault that it had before, and is expected to fail.
The first reproduction was run again, with real processes. The dead letter was published once, with no operator.

## Attacked
No way was found by reading for `NOT_SENT` to be said of a batch that left. The client never sends a batch twice, each attempt has its own record of having left, which is set for all the batches of a request just before it is sent,
and a later `NOT_SENT` does not undo an earlier doubt. With `NOT_SENT` counted as a doubt again, the first test fails.

The argument holds for the broker's answers alone, but a publisher could know more. If its unanswered requests all went to the floor's leader, and the one election since chose another broker, nothing can have been written below the floor.
That would cover a single crash of a leader. It needs the client to say which broker a request went to, and the simulator to have leaders with identities. It is the direction, and has not been built.
