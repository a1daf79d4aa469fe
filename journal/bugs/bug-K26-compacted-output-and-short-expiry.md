# K26. A compacted output repeats batches if the brokers forget producers in under a day

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and then staged on two real brokers that forget a producer after a minute. The first forgot the producer, and compaction took its last batch. The partition then moved to the second,
which remembered the producer by the batch before. A search believed that, so a finisher would have sent the last batch again.

## Cause
A search distrusted producer state only once it was a day old. The limit on old stamps ([B3](bug-B3-held-back-batch.md)) does not help, since the search gives the repeat a new stamp.

## Fix
On a compacted topic a search also distrusts state that is past the brokers' expiry, and reads the records instead. Those show the gap, so the output blocks and repeats nothing.
The job now always knows the expiry ([O1](bug-O1-expiry-that-cannot-be-read.md)), and a controller that does not believes no such state that is over eight seconds old.

That costs two or three more small requests in a search that finds state over eight seconds old. It goes by the expiry and the cleanup policy as they are now, so it does not cover the day after a short expiry was raised.

## Test
`RebuiltReplicaIT` stages it. `ShortExpiryIT.aSearchDoesNotBelieveProducerStateThatIsPastTheExpiry` and `aSearchDoesNotBelieveThatStateIfTheExpiryMayNotBeRead` check the rule. All fail without the fix.

## Attacked
Turning compaction off defeated it, which is fixed as [H3](bug-H3-state-of-a-topic-that-was-compacted.md).
