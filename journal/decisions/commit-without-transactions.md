# Commits are plain appends, not Kafka transactions

## The problem
A commit must make a range's state changes, input offset and outputs count together, and must shut out a worker that has
been replaced. Kafka transactions do all of that, and were the first plan: one transaction a worker, every 50 to 100 ms.

## The experiment
Before any engine code, a throwaway program played 8 to 1,000 workers against Kafka 4.4.0: six 8-core brokers on separate
virtual machines (1-3 ms round trip), replication 3, two in-sync replicas, 2-4 KB a commit. One run each on shared
machines, so trust the ratios more than the times.

| workers, interval, partitions written | way | commits/s wanted | reached | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| 8, 100 ms, 3 | transaction | 80 | ~75 | 48-58 | 63-98 |
| 320, 100 ms, 5 | transaction | 3,200 | ~770 | 310-400 | 910-1,200 |
| 320, 100 ms, 5 | append | 3,200 | ~3,170 | 19-21 | 42-45 |
| 320, 50 ms, 5 | append | 6,400 | ~6,300 | 21-23 | 46-49 |
| 320, 100 ms, 4; brokers tuned for transactions | transaction | 3,200 | ~1,470 | 195-220 | 440-455 |
| the same brokers | append | 3,200 | ~3,170 | 9-10 | 25-42 |
| 1,000, 100 ms, 3 | transaction | 10,000 | ~1,190 | 700-810 | 2,190-2,270 |
| 1,000, 100 ms, 1 | append | 10,000 | ~9,900 | 10-13 | 36-62 |

The guess was wrong. Transactions look fine at 8 workers and top out near 3,700 partition writes a second (5,900 tuned)
however they are grouped. We did not find the cause in the broker, and did not try the older transaction protocol.

## What replaces them
- **Atomicity:** everything is in one record of the worker's own journal partition.
- **The fence:** a record in that partition. The writer sees it as a gap in its own offsets, at no cost when there is none.
- **Exactly-once output:** the commit fixes each output's sequence number under one producer id, and a broker takes each
  number once, whoever sends it. In a second experiment three uncoordinated writers sent the same numbered records while
  the leader lost power and a replica was paused: 117,698 acknowledged, 117,698 read back, none doubled or out of order.
  It also showed that a broker with no state for an id takes *any* first sequence, hence one batch in flight.

## The price
Two Kafka round trips in a row, journal and then output, and every output is written twice. We need our own publisher on
kafka-clients' internals ([own-kafka-client.md](own-kafka-client.md)). In exchange no reader is ever held up behind an
open transaction, and `read_uncommitted` consumers see only committed results too.
