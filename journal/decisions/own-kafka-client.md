# Our own Kafka client, on NetworkClient

## The problem
Exactly-once output needs a producer id and sequence numbers that we choose, which `KafkaProducer` hides, so writes had
to go through kafka-clients' `NetworkClient` anyway. Reads could have stayed with `KafkaConsumer`, but it has one
position a partition, and a moved range reads behind its neighbours. It also cannot add a partition to a fetch that is
waiting: an earlier experiment saw 345 ms to the first record at the default `fetch.max.wait.ms`, and the cure, 10 ms,
polls an idle broker all day.

## What we do
One thread and one selector, with connections to each broker kept apart by purpose (`Lane`). Reads at the end of the log
share one 100 ms poll; the others go at once on a connection that never waits (`BrokerReads`). Batches are parsed in
place into columns (`FetchedRecords`).

## Measured
One broker on loopback with flushing off, on a busy 32-core machine; clients with a 1 GB heap and two processors visible.
The consumer had `read_committed`, byte-array deserializers, `max.poll.records=20000` and `fetch.max.wait.ms=10`.

A backlog of 16 million uncompressed records (12-byte key, 42-byte value, 16 KB batches) in 8 partitions, read five
times in one process. CPU is the whole process's, collector included; the first pass is left out as warm-up.

| | `KafkaLog` | `KafkaConsumer` |
| --- | --- | --- |
| CPU a record, ns | 68-96 | 219-266 |
| allocated a record, bytes | 95 | 479 |
| million records a second | 11.7-14.3 | 4.6-5.0 |

That saves about 0.16 µs of the 2.5 µs that an event may cost: worth having, but not the reason by itself.

Following 8 partitions, one run of 5 s each. Latency is from the producer's `send` for the oldest record of each read.
The pause is how long the caller waits after an answer before it reads again.

| | no pause | 3 ms | 20 ms | `KafkaConsumer` |
| --- | --- | --- | --- | --- |
| idle: requests a second | 9 | 9 | 8 | 91 |
| 50 records/s in one partition: p99, ms | 3.7 | 4.0 | 26 | 3.9 |
| 25,000 records/s in all: p99, ms | 4.7 | 9.3 | 27 | 4.8 |
| the same: requests a second | 842 | 264 | 47 | 849 |
| the same: share of a core, Java threads | 16% | 9% | 4% | 15% |

At the end of the log the cost follows the requests, not the records, and ours are no cheaper than the consumer's. The
engine sets that trade by when it reads again.

## A wrong guess
The first version answered every read in an empty poll. With a 20 ms pause an idle reader then sent 156 requests a
second: its partitions had fallen into two groups that took turns missing the poll. Now an empty poll's reads stay for
one more poll if others are waiting to join.

## Losing a broker
A paused leader gives no sign, so a call that is 500 ms old makes us ask another broker for metadata, and we hang up on
the leader once the cluster has dropped it. In one run of `KafkaFailoverIT` (three brokers, 3 s sessions) all partitions
flowed again 6.2 and 3.5 s after a pause, and 4.7 and 3.1 s after a kill.

## The price
`NetworkClient` and the request classes are not stable API, so upgrading kafka-clients can break this one package;
`LogContract` and the Kafka tests are the check. There are no fetch sessions, outputs are
not compressed, and batches from before Kafka 0.11 are refused. Only Kafka 4.4.0 was tried, with plain text and SASL/PLAIN.
