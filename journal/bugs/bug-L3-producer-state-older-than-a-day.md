# L3. After two days' stop, an output blocks although the broker remembers its producer

**Fixed.** Rank 2, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested commits, outputs, inputs and the Kafka client.
On real processes, the broker kept producers for seven days and the output kept records for one. The job was killed under load and started 48 hours later. `status` said that the broker had forgotten the producer, which it had not. After `--resend`, every failover failed with `OUT_OF_ORDER_SEQUENCE_NUMBER`.

## Cause
`ProducerSearch.start` ignores producer state that is older than a fixed day, and the broker does not. The resend keeps the producer id, is refused as out of sequence, searches, and ignores the state again.

## Fix
A search now distrusts old producer state that is within the brokers' expiry only on a compacted topic. Retention takes the oldest batches first, so a replica of any other log that has one of a producer's batches has its last.

On a compacted topic the broker can still hold to state that the search ignores. A sequence that is refused four times in a row, with no search finding out why, is now a doubt of its own, and `resume-output` goes on under a new producer id.
That kind of doubt is a new case on the wire. A search that finds old state makes one more small request.

## Test
`OldProducerStateIT`, on a real broker, first showed the bug. `LateOutputTest.aSequenceThatTheBrokerRefusesForNoReasonThatASearchFindsIsPassedUnderANewId` covers the loop after `--resend`.
The first reproduction was run again, with real processes. The job started by itself after 48 hours, and had 400,000 results for 400,000 events.

## Attacked
A topic that had been compacted was believed too, which is fixed as [H3](bug-H3-state-of-a-topic-that-was-compacted.md). By reading, an unclean election does no harm, since the new leader's state is that of its own log,
and a new id after `OUT_OF_SEQUENCE` waits for late batches as a skip does. Without the new kind of doubt, its test fails.
