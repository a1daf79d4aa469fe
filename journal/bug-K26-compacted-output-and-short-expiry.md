# K26. A compacted output repeats batches if the brokers forget producers in under a day

**Open.** Rank 2, wrong answer. If `producer.id.expiration.ms` is under a day and the job may not read it, a late failover just after a compacted output was reassigned can repeat results. Leave that setting at a day or more, or give the job DescribeConfigs on the cluster.

## How it showed
It was found by reading, and then staged on two real brokers that forget a producer after a minute. The first forgot the producer, and compaction took its last batch. The partition then moved to the second,
which remembered the producer by the batch before. A search believed that, so a finisher would have sent the last batch again.

## Cause
A search distrusted producer state only once it was a day old. The limit on old stamps ([B3](bug-B3-held-back-batch.md)) does not help, since the search gives the repeat a new stamp.

## Fix
It is fixed where the job may read the expiry. A search now also distrusts state that is past the brokers' expiry, and reads the records instead. Those show the gap, so the output blocks and repeats nothing.
That costs two more small requests in a search that finds state over eight seconds old. It goes by the expiry as it is now, so it does not cover the day after a short one was raised.

The rights that the docs recommend do not include DescribeConfigs on the cluster, and then the search still goes by a day. Going by 20 minutes instead was weighed. It would block the outputs of a job
with Kafka's usual settings after most long stops under load. The direction is that of [O1](bug-O1-expiry-that-cannot-be-read.md).

## Test
`RebuiltReplicaIT` stages it, and `ShortExpiryIT.aSearchDoesNotBelieveProducerStateThatIsPastTheExpiry` checks the rule. Both fail without the fix.
`ShortExpiryIT.aSearchDoesNotBelieveThatStateIfTheExpiryMayNotBeRead` is expected to fail.
