# NEXMark and a large key in a rescale

All our figures were of one job, which has one stage and no timers. We wanted the same measure, added p99 from end to end, for NEXMark's queries 3, 5, 8
and 11 with more state than cache, and for a key with 10 million entries. [The benchmarks](../docs/benchmarks.md#nexmark-with-more-state-than-cache) have the results.

Every run on this page was on 12 cores of a machine that other work kept at a load average of 25 to 150, one run a figure. They show large effects, and nothing finer.

## How it measures
The scenarios share the metering benchmark's script, clock, report and machines. Only the load differs, behind `Workload`.

- **A model that runs beside the job, and not a batch at the end.** A batch says what the results are, but not which event made each one due, and latency is
  counted from that event. The model has a thread of its own, so closing a window delays neither the sender nor the reader.
- **Small caches.** A window's closing reads all its state. To outgrow the default cache of 512 MB, each worker would have to fire over a million timers at every closing,
  and several closings must fit into a rescale's 30 s. So queries 5 and 8 keep the usual windows of 10 s and get 2 MiB. Their state is larger than that in memory,
  where a key takes over 224 bytes, but not as stored. We first tried longer windows at twice the rate with 4 MiB: a closing took 10 s in query 8, and query 5 fell 28 s behind.
- **More active people and auctions than the usual 1,000 and 100**, with the usual shares for the hot ones. Otherwise query 3 never reads its old state again.
- **The large key is imported.** Sent through Kafka, the same data as 20 million keys took 14 minutes to load.

## The sweep that found nothing to evict
Query 11 added 4.1 s in the grow and 7.9 s in the shrink. In profiles of queries 8 and 11, `Memory.sweep` had 34% and 49% of the engine thread's samples.
Writes stay in memory until a snapshot holds them, and snapshots were hurried only at 1.5 times the budget. So the cache sat above its budget, full of pages that could not
go, and every step of the loop searched 16,384 slots for one that could.

Now the clock's hand counts unflushed bytes as it passes. It skips a range that has little else, and snapshots are hurried once such bytes are half the budget.
The sweep fell to 6% of query 8's samples, and query 11 added 463 and 448 ms. The price is more and smaller snapshots when the cache is small.
Counting at each write would be exact, but would cost every event, also in jobs whose cache is never full.

## A grow that moved no state
Query 3's first grow added 19 ms, because it moved 0 bytes. The planner weighs all events alike and prefers ranges with most load for their size, so the new workers got only
the stages that read the inputs. Query 11 on two workers was worse: ranges are dealt in turns and stages are interleaved in turns, so each worker got one whole stage.

`StageBalancer` now plans each stage by itself. That needs no estimate of what a stage's events cost. It falls back on the joint plan when a stage has fewer
partitions than there are workers, or when one key would overload its worker; a failover always uses the joint plan. Both faults remain possible there.

## A JVM option makes every lambda a native call
Workers run with `-XX:PerMethodTrapLimit=0`, so that the compiler [compiles every branch](cold-workers.md). With it, the profiles show `Unsafe.allocateInstance` as a
native call wherever a lambda captures a value, so the compiler evidently gives up that intrinsic too. It is 6 to 8% of the engine's thread and 10% of the readers'.
With the two trap limits at their defaults that frame was gone, and query 5 took 17.6 s of the engine's thread where it had taken 23.4, and 8.2 s of the readers' where it had taken 11.2.
That is one run each, at rest. It says nothing of a move, which is what the options are for.

## What is still slow
- **The first second of a move** is the worst in queries 3 and 11. We have not found why.
  A range with timers can do nothing until all its 64 grains have loaded, so we guessed that loads of 16 KB were too large. With 512 bytes at first, its timers were known after 86 to 109 ms,
  against 27 to 187 ms, and we left it. Query 3, which has no timers, shows the same second.
- **A closing window** takes about 100 µs a timer here when its state is not cached. The profile is flat but for the search for timers to run ahead, which is a fifth.
  Meanwhile the transfer stands aside, so 3 MB once took 9 s to land.
- **A keyed stage without state still adds each key to the cache.** Workers that had only such stages filled all 8 MiB with them.

## The first runs
One shortened run each at `4f6d4d14`, on 12 cores of a machine that other work kept busy.

| query | added p99, ms | no rescale, ms | steady p99, ms | live entries a worker | stored a worker, MB | cache, MB | moved, MB | results, all right | load average |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | **117 / 176** | 51 | 302 | 487,000 | 15 | 8.4 | 32 / 34 | 917,414 | 45 to 69 |
| 5 | -308 / -408 | -582 | 1,612 | 21,000 | 0.8 | 2.1 | 1 / 9 | 61 | 26 to 36 |
| 8 | -469 / -10 | -594 | 2,585 | 21,000 | 1.1 | 2.1 | 3 / 4 | 119,174 | 36 to 45 |
| 11 | **308 / 179** | -61 | 300 | 186,000 | 16 | 8.4 | 26 / 25 | 621,842 | 26 to 45 |

Queries 5 and 8 give results only when a window closes, so their steady p99 is nearly that of the slowest of a few closings, which flatters the added figure. Against the stretch
with no rescale they added 274 / 174 and 125 / 584 ms. Their state outgrows the cache only as it lies in memory, and they missed the cache 16,000 to 22,000 times a second.

One more run each at `75599094`, under a load average of 60 to 74, added 9 / 32 ms in query 3 and -370 / -369 ms in query 11. We do not count those as met, since stalls had raised their
steady p99 to 354 and 979 ms. Against the stretch with no rescale they added 52 / 75 and 123 / 123 ms.
