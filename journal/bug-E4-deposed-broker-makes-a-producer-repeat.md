# E4. A deposed broker makes an idempotent producer write a batch twice

**Open.** Rank 2, wrong answer. If a broker was paused or cut off and still takes itself for a leader just as its successor fails, Kafka's Java producer can write a batch to the input twice, and the job counts those events twice. Give events an id that the job checks; `metadata.recovery.strategy=none` on producers probably makes it rarer.

## How it showed
The trap `old-voter` of [the check of the promises](promise-checks.md), seed 9304 on `504c9d45`, failed PR2. The input held 14 events twice, in three partitions, from a stock producer with idempotence and `acks=all`. Nothing was lost, and the job did just what the log said.

## Cause
The batches had been written by a broker that was killed before it answered. Another broker woke from a pause of 15 s at that moment, and still took itself for their partitions' leader. Its log shows that it got those very sequence numbers,
and refused them as out of order, since it lacked the batches before them. A producer takes that as proof that a batch was never written, and sends it again under a new epoch, which the true leader cannot tell from new events.

Why the producer went to the deposed broker was not seen. Kafka 4's producer forgets its metadata when it has lost all the brokers that it knows, which would explain it.

## Fix
Nothing has been tried yet. The fault is Kafka's, so any cluster has it. `tidewater broker` could refuse writes as "not the leader" whenever its last heartbeat to the quorum is older than its session.

## Test
`DeposedLeaderIT.itDoesNotTellAProducerThatASoundBatchIsOutOfOrder` is expected to fail. It shows the broker's false answer, and not the producer's repeat, since a stock producer cannot be steered to that broker.
