# Commit interval, journal size and the JVM's collector

[What an event costs](cost-of-an-event.md) has since changed the interval, and taken up compression.

Three knobs, each tried on three 8-core virtual machines that ran everything, one variant after another on each. The machines
differ, so the figures are given in machine order and compare down a column. Traffic was Zipf 0.8; every answer was right.

## How often to commit
One commit is in flight at a time, so the interval is a floor: when Kafka is slower, commits get fewer and larger by themselves,
and so do reads of the input. That is all the adaptation there is. `bench everyday --meters 50000`, shortened, at `d5b6d23`:

| `commit-interval` | steady p99, ms | worker cores | broker cores | added p99 growing, ms |
| --- | --- | --- | --- | --- |
| 0: as fast as Kafka answers | 13.2, 9.9, 7.8 | 1.60, 1.30, 1.21 | 2.26, 2.02, 2.01 | 245, 264, 95 |
| **10 ms** | 17.7, 20.6, 18.7 | 0.66, 1.02, 0.85 | 0.88, 1.16, 1.07 | 74, 175, 83 |
| 50 ms | 78.3, 79.4, 78.8 | 0.45, 0.50, 0.47 | 0.41, 0.46, 0.45 | 12, 46, 22 |

Fully adaptive saves 9 ms for twice the processor time. 50 ms halves the cost again and makes the *added* latency look best, but
mostly because the steady latency has been raised to meet it, to the very edge of our 80 ms target. We kept 10 ms, and [later chose 25](cost-of-an-event.md). At these rates
the cost is in requests and not in events, so a job that does not need 20 ms should raise the interval.

## How much to journal
A commit holds changed cells and outputs in full, but a key that sets the same value or upsert again within a commit overwrites its
own record. Commit `b954401` can also compress each commit with LZ4 (`-Dexperiment.compressJournal=true`). Draining a backlog:

| | events per worker CPU-second | broker bytes an event, all topics |
| --- | --- | --- |
| **plain** | 484,000, 333,000, 569,000 | 234, 264, 243 |
| LZ4 | 411,000, 398,000, 473,000 | 182, 197, 182 |

A quarter fewer bytes, for about a sixth of the speed on two machines of three; the third says the opposite, so that is a weak
figure. The work would be on the loop, in every commit's path. We left it out; where brokers are the limit it should come back.
Journaling only offsets, and recomputing outputs after a failure, was not built: it needs every job to be deterministic.

## Which collector
| | added p99 growing, ms (`d5b6d23`) | the same, earlier (`923a35d`) | events per CPU-second (`923a35d`) |
| --- | --- | --- | --- |
| **G1**, 10 ms goal | 181, 91, 271 | 246, 663, 87 | 426,000, 343,000, 484,000 |
| ZGC | 109, 82, 105 | 241, 566, 328 | 453,000, 410,000, 450,000 |
| Parallel | 122, 123, 109 | | 489,000, 451,000, 537,000 |

We expected ZGC's barriers to cost throughput, and they do not show. It had the better latency in five pairs of six, and Parallel the
best throughput on all three machines. But these runs had cores to spare and an empty cache. On small machines with a full one, a tuned G1
won: see [collector.md](collector.md). What also mattered was
touching the heap at the start: see [cold-workers.md](cold-workers.md).
