# A `keyBy` at 320 workers

**Problem.** Each commit published to every partition between stages for which it had a record, and marks went to all of them. An outside test of 9d552cb60 counted 1.5 million batches a second
at 320 workers and 3 million events a second, and 98,000 for a nearly idle job with event time. A small batch cost real brokers 220 to 370 µs with its replicas.

`simulate --fleet N --rekeyed SHAPE --rate R` counts batches and checks every result. Its brokers and workers take no time to compute. `bench --accounts` is the job on real processes.

## Why a window was late at 48 partitions
The same test saw a window's result 0.6 s after it was due with 48 partitions, and 0.15 s with 6. Most of that is the input's own doing. A watermark passes a time only once every input partition has had a later record.
With R records a second spread evenly over P partitions, the slowest takes (P / R)(1 + 1/2 + … + 1/P). That job joined a table with 500 changes a second, which gives 0.43 s at 48 partitions and 0.03 s at 6.

| partitions and workers | records a second | median after the window's end | after the last partition had passed it |
| --- | --- | --- | --- |
| 6 | 500 | 51 and 56 ms | 28 and 26 ms |
| 48 | 500 | 392 and 481 ms | 33 and 33 ms |
| 6 | 6,000 | 41 and 42 ms | 40 and 41 ms |
| 48 | 6,000 | 104 and 110 ms | 75 and 76 ms |

These are two stretches of one simulated run each, before any change. No engine can close such a window sooner without guessing. Our guess had been the rounds of marks, which take a millisecond for each partition. They explain the last row only.

## Why a lookup behind a `keyBy` costs more with a quiet table
[Level 3 added 19 to 26 ms](cuts-and-turns-for-lookups.md#on-real-processes) to such a job. The cause is the poll for the cut. The first stage processes a read only once Kafka has confirmed where the table ended after it.
Two workers, a controller and a broker shared four cores of a busy machine, with 200 events a second and a table of four partitions. Each row is one run of 15 s.

| job | median | p99 |
| --- | --- | --- |
| no lookup | 16.6 ms | 40 ms |
| a lookup, on 9d552cb60 | 31.5 ms | 66 ms |
| a lookup, at level 3 | 47.3 ms | 84 ms |
| the same in a patched build that reuses an old cut, which gives wrong answers | 31.9 ms | 67 ms |

A poll took 8.5 ms, of which the denial of a growth was 0.7 and the confirmed ends the rest. It first waited 1.3 ms for the poll before it. The other 6 ms were not measured. They would fit the quarter of an interval for which a commit waits while a round is unfinished.
The lookup's own stage then confirms the table's ends again, which level 2 did too. One of the two questions could go if the second stage trusted the record's cut, but [a purged table then went unnoticed](cuts-and-turns-for-lookups.md#wrong-guesses).

## The design for wide jobs
**None of this is built yet.** In the simulator, 320 workers made 1,980,000 batches a second at 3 million events a second. With event time and 160 events a second they made 133,000, and 21,000 commits.

The figures below are calculated. They assume 9,375 events a second for each worker, 30 bytes a record, 250 µs of a broker for a batch, 8 µs at each end for a TCP message, and 80 ns to skip a record.
A turn is the time between two batches to one partition, and p99 is taken as a turn plus 80 ms. Journals and outputs add 43,000 batches a second at 320 workers to every row.

| design | the hop's batches a second, at 4, 48 and 320 workers | p99 in ms | the hop's cores at 320 | bytes between zones for a record |
| --- | --- | --- | --- | --- |
| A budget: partitions take turns, and a batch joins several commits | 1,000; 43,000; 288,000 | 60; 130; 435 | 72 | 210 |
| Two hops, each through the square root of the partitions | none; 8,000; 144,000 | none; 270; 270 | 51 | 390 |
| **Shared logs**: 320 partitions in 16 of Kafka's, with turns of 100 ms | 1,000; 8,000; 51,000 | 60; 130; 180 | 19 | 170 with `client.rack`, 570 without |
| A direct exchange over TCP, with turns of 100 ms | none, but a million messages | 55; 105; 170 | 16, and acknowledgements | 100 |

**Shared logs won.** A stage keeps its partitions, ranges and savepoints, but partition n lives in Kafka's partition n modulo the logs, and its reader skips the others' keys. Order still follows from one log, so marks, turns, holds and failovers need no new protocol.
Its cost is that every record is read 20 times, which is cheap only from a broker in the reader's own zone. The model is `sharing.pml` in 8df582fae, with 1.7 million states and five safeguards.

- **The direct exchange** saves about as much processor time, and more bytes. But a sender still makes 320 sends a turn, and a receiver's failover reads 320 journals. A blocked receiver must find its records in journals of which a 320th is its own, and keeps them all untrimmed.
- **Fewer partitions in the stage** need no new code, and were our first guess. But a receiver's keys then lie in 20 partitions of each output, so the batches only move there.
- **Marks that the leader combines** would make one mark for each partition, from the lowest that all senders have published. That is safe (`marks.pml` in 8df582fae). With shared logs a round of marks is only 5,120 batches, which does not pay for a second path through the leader.
