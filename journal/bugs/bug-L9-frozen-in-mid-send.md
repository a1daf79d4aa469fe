# L9. A worker that was frozen in mid-send past the producer's expiry repeated a batch

**Fixed.** Rank 1, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested commits, outputs, inputs and the Kafka client.
A debugger stopped a worker for 45 s as it entered `KafkaLog.publish`, on a broker that forgot producers after 20 s. It woke and repeated 11 records, and the job was healthy.

## Cause
`OutputQueue` looked at the age of its evidence, and the Kafka client then started a clock of its own, and stamped the batch as it left. Neither saw a freeze between the two.

## Fix
The stamp is now the time of the evidence, and is passed to `Log.publish`. The topic refuses it once it is old, as [B3](bug-B3-held-back-batch.md) describes, along with the costs.
So there is no moment at which a freeze goes unseen.

## Test
`HeldBackOutputTest.aWorkerThatWasFrozenAsItHandedABatchToItsClientRepeatsNothing`, which fails if outputs are left unguarded.
When the first reproduction was run again, it had 40,000 results for 40,000 events, and none was repeated.

## Attacked
See [B3](bug-B3-held-back-batch.md#attacked). A reading of the path from the evidence to the socket found no place where a batch gets a new stamp without a new commit or search.

Later a worker was frozen for 45 s inside the Kafka client, with its connections closed as idle. All 40,000 results came once.
