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
Before any change, in the simulator, 320 workers made 1,980,000 batches a second at 3 million events a second. With event time and 160 events a second they made 133,000, and 21,000 commits.

The figures below are calculated. They assume 9,375 events a second for each worker, 30 bytes a record, 250 µs of a broker for a batch, 8 µs at each end for a TCP message, and 80 ns to skip a record.
A turn is the time between two batches to one partition, and p99 is taken as a turn plus 80 ms. Journals and outputs add 43,000 batches a second at 320 workers to every row.

| design | the hop's batches a second, at 4, 48 and 320 workers | p99 in ms | the hop's cores at 320 | bytes between zones for a record |
| --- | --- | --- | --- | --- |
| A budget: partitions take turns, and a batch joins several commits | 1,000; 43,000; 288,000 | 60; 130; 435 | 72 | 210 |
| Two hops, each through the square root of the partitions | none; 8,000; 144,000 | none; 270; 270 | 51 | 390 |
| **Shared logs**: 320 partitions in 16 of Kafka's, with turns of 100 ms | 1,000; 8,000; 51,000 | 60; 130; 180 | 19 | 170 with `client.rack`, 570 without |
| A direct exchange over TCP, with turns of 100 ms | none, but a million messages | 55; 105; 170 | 16, and acknowledgements | 100 |

**Shared logs won.** A stage keeps its partitions, ranges and savepoints, but several partitions live in one of Kafka's, and each reader skips the others' keys. Order still follows from one log, so marks, turns, holds and failovers need no new protocol.
Its cost is that every record is read 20 times, which is cheap only from a broker in the reader's own zone. The model is [`sharing.pml`](../../verify/model/sharing.pml), with 1.7 million states and five safeguards.

- **The direct exchange** saves about as much processor time, and more bytes. But a sender still makes 320 sends a turn, and a receiver's failover reads 320 journals. A blocked receiver must find its records in journals of which a 320th is its own, and keeps them all untrimmed.
- **Fewer partitions in the stage** need no new code, and were our first guess. But a receiver's keys then lie in 20 partitions of each output, so the batches only move there.
- **Marks that the leader combines** would make one mark for each partition, from the lowest that all senders have published. That is safe (`marks.pml` in 8df582fae). With shared logs a round of marks is only 5,120 batches, which does not pay for a second path through the leader.

## What was built
Each figure is from one run of `simulate --fleet 320 --rekeyed WINDOWS`. At 3 million events a second it is of one simulated second, since more would not fit the heap. Batches include the job's outputs, and not its journals.

| | before | the budget, and marks that ride (afe87f4d0) | and shared logs | targets |
| --- | --- | --- | --- | --- |
| batches a second at 3 million events | 1,980,000 | 320,000 | 43,000 | 350,000; 50,000 |
| commits a second beside those | not kept | 13,300 | 13,600 | |
| p99 from end to end | not kept | 353 ms | 195 ms | 500; 250 |
| batches a second at 160 events, with event time | 133,000 | **103,000** | 4,500 | 20,000; 5,000 |
| commits a second beside those | 21,000 | 2,000 | 2,000 | |
| p99 before, in and after 200 → 320, at 100,000 events | | not run | 139, 163, 166 ms | 500; 150 added |
| the same in 320 → 200 | | not run | 136 ms | |
| a restart of 960 workers (`KEYBY`, 4,800 events) | | not run | 10.9 s | 20 |

The budget alone misses the idle target, since 320 workers that tell 320 partitions once a second make 102,400 batches. The rescale's p99 is of the second that it took, with next to no state.
After a grow, with a worker's keys in two partitions of the output, 320 workers made 50,000 batches a second.

**The budget is the job's, and not each worker's.** No one rate suits all: 320 workers can have about 100 batches a second each, and a small job needs thousands for its hop. A term takes its share from the part of a stage that it owns, so no message is needed.
At first a part of a partition counted in full, which made 57,000 batches at 200 workers. By its slice it is 46,000. A worker that has only a hot key's range still takes itself for one of many, and waits longer than it need.

**Marks.** The senders' marks were only half of the idle cost. Every reader also committed each mark that it had passed. Such a commit now waits for up to a heartbeat's interval in a wide job.
Marks ride only in partitions for which the commit has a record. So at 100,000 events a second a window comes 0.7 s after its end at p99, against 0.2 s at 3 million.

**Shared logs.**
- **Neighbours share, and not n modulo the logs** as first designed. Plans keep neighbouring partitions on one worker, and a worker reads a log once for all of them. One pass hashes the keys, and only a partition's own records are copied out of the read.
  The adapter still unpacks every record. A filter in the adapter would save an estimated quarter of the cost of a skip, and was not built.
- **A stage shares no more than the budget needs**: nothing up to 64 partitions, 4 to a log at 128, and 25 at 320. A fixed 16 logs would have made small jobs pay for skipping.
- **The topic keeps all its partitions, and most stay empty.** Its size is how a stage learns its width, so creation, savepoints and imports did not change, and there is no setting. That leaves a job with large records no way out but to be created at level 2.
- **`locate` gives Kafka's partition, and `homeOf` the stage's.** Code that was written meanwhile, for the end of a job, indexed a list of the one by the other. The twins missed that, since their two partitions lie in one log. `SharedLogsTest` has 35.
- **The check for a lost tail** goes by the first record of a read. It must be that of the whole read, and not of the partition's part. That was found by reading.

Three seeds in seven have brokers that take only 20 or 40 batches a second, so their small jobs are paced and share logs. A calm twin has the usual brokers. About 1,300 seeds of 14 jobs passed, and [one did not](../bugs/leads.md).

## On real processes
**What shared logs cost or save in processor time is not measured, and nor is the comparison with Flink.** The only machine to be had ran at a load of 100 on 32 cores. These two commands make those measurements:

    ./tidewater bench throughput --accounts --traffic zipf --history 24 --partitions 320 --workers 8 --no-pin
    ENGINES="tidewater flink" bench/peers/side-by-side memory report --accounts=true

Two runs with 320 partitions, on two and on four workers, had all their 3.8 million answers right. In a profile of the first, taking in reads was 7% of a worker's samples, the split included. Most of the rest was the upkeep of 320 ranges.

**No run of `chaos --job shop` with shared logs has passed.** None gave a wrong or repeated result, but each caught up too late, as in [K63](../bugs/bug-K63-unexplained-failed-runs.md). All had seed 1. The patched build takes 60 batches a second, so that four partitions share two logs.

| build | options | an engine thread had | outcome |
| --- | --- | --- | --- |
| shared logs | `--partitions 66` | 23% of a core | never caught up |
| 47b3386f1, as a control | the same | not read | the same |
| patched | none | 20% | P1 to P4 held; never caught up |
| patched | `--rate 150 --reads 50 --meters 300` | 5 to 12% | every answer, savepoint and the heir were right; late once, after the storm |
| patched, on eight cores of its own | `--duration 2m` | 60 to 85% | caught up after 275 s, where 120 are allowed, and was stopped before its verdict. It has no control |
| 7727abef1, on 16 cores with a quarter taken by other work | `--partitions 66`, and otherwise as in `ChaosIT` | 43 to 67% | every answer, savepoint and the heir were right; 5,668 results were late after the storm. Each of two workers had 264 ranges, and made under 800 events a second |

**Still to be measured.** A join keeps an event in its queue for 200 ms, and then stores it. A wide job's marks wait up to 139 ms for their batch, and longer beyond 320 workers, so a wide join may store many of its events.
