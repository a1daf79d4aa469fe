# K30. A stranger's record is taken as the job's own

**Open.** Rank 2, wrong answer. A record in the job's format is taken as its own if an idempotent producer writes it between stages, or any client writes it to the journal or the control log. Turn on Kafka's ACLs, so that only the job can write to its `tidewater.*` topics.

## How it showed
On real processes, `kcat` wrote one record of the topic between two stages a second time. Its result came twice, and all later counts were wrong.

## Cause
The reader looks only at the envelope. The journal and the control log are read in the same way.

## Fix
It is partly fixed. Between stages, a reader is now blocked at a batch that has no producer id or belongs to a transaction, since no publisher writes one. That catches `kcat` and other clients of librdkafka with their defaults.
`status` names the offsets, and `reset-input` takes the job past them with nothing of its own lost. It changes no format.

Kafka's Java producer has an id by default, and is not caught. For that a reader would need the id of every term whose batches may still be in the topic, and the control log forgets ended terms.
The other way is to tie each batch to its producer id with a header, in jobs that are created from then on. Neither has been built.
Records of the journal and the control log could carry a random number of the job's. That stops mistakes; an attacker still needs ACLs.

## Test
`BetweenStagesTest.aRecordThatAStrangerWritesAgainIsNotCounted`, in the simulator, counted the record without the fix. `aRecordThatAStrangerWithAProducerIdWritesAgainIsNotCounted` is expected to fail.
The first reproduction, run again, blocked at the stranger's offset and named `reset-input`.
