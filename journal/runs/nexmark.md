# NEXMark and a large key in a rescale

All our figures were of one job, which has one stage and no timers. We wanted the same measure, added p99 from end to end, for NEXMark's queries 3, 5, 8
and 11 with more state than cache, and for a key with 10 million entries. [The benchmarks](earlier-benchmarks.md#nexmark-with-more-state-than-cache) have the results.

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

## Where a window's time went
A closing was bound by the processor, and not by round trips or by memory. In query 8 each worker fires 15,000 timers at once, and nearly every one misses the cache. Hundreds of
those misses shared each wait, and no range waited for a snapshot. Query 11's time went elsewhere: it waited for the watermark.

| what we found | what changed | effect |
| --- | --- | --- |
| Marks went to the next stage every 100 ms, and its timers waited for the slowest sender. | Marks ride on every commit if a later stage has timers, as long as they add at most 1,000 batches a second. | Query 11's median latency halved. |
| The search for timers to run ahead went through all 64 grains and all pending timers each time. That was 12% of the engine's thread in queries 5 and 11. | Each grain remembers how far it has been searched. | The search takes about a quarter of the time in query 5. |
| Timers of one time fired in the order of their keys, which is random in a run, so each miss read and decompressed its own blocks. | They fire grain by grain. Loads of neighbouring keys go in one batch, which shares its blocks. | 20,000 timers in `BacklogTest` take 19,005 reads, and took 55,930. |
| Each timer that fired wrote its own deletion. | One range deletion serves a row of them. | 18 bytes of journal a timer in that test, and 51 before. |
| The sweep went round a full cache at every step, and found almost everything held by calls or writes. That was a fifth of a closing. | After such rounds it pauses for seven steps, or until a snapshot ends. | Its time about halved. |
| A new owner loaded 16 KB of timers for each grain, and then asked for the other domain. | It loads 2 KB at first, and both domains together. | A spare knew its timers after 26 to 58 ms, and after 48 to 83 before. |
| A check for held monitors takes 40 µs, and a worker could save up 2,000 of them for a move's first misses. | It saves up 200, so it samples sooner in a burst. | Calculated: 80 ms less in that burst. |

Here are the old and the new build in turn, one shortened run each, with every result right. The old one is `40240f7`, and the new one has only these changes. They ran on 12 cores
at a load average of 14 to 31. Each JVM was told that it had two processors, each upload was delayed by 30 ms, and a profiler ran. Processor time is that of all workers in 20 s.

| query | steady p99, ms | steady p50, ms | added p99 in the grow; the shrink, ms | engine's thread, s | readers, s |
| --- | --- | --- | --- | --- | --- |
| 3 | 63 → 62 | 43 → 41 | 31; 8 → 26; 32 | 11.7 → 12.3 | 2.2 → 2.0 |
| 5 | 455 → **329** | 401 → 273 | -32; -42 → -33; -52 | 16.4 → 13.3 | 10.6 → 3.8 |
| 8 | 864 → **347** | 539 → 214 | -285; -136 → -52; -70 | 18.0 → 13.6 | 6.4 → 2.9 |
| 11 | 172 → **85** | 133 → 52 | 68; 1 → 14; 15 | 15.8 → 14.8 | 9.2 → 8.1 |

The machine's other work moves these figures: under a load average near 90 the old build had a steady p99 of 1,201 ms in query 5.

One idea failed. Decompression was a third of the readers' time, so we wrote an LZ4 decoder that copies eight bytes at a time. It took 3.9 µs for a block where the library takes 5.0,
and we did not keep it. Sharing blocks saves more.

## A JVM option makes every lambda a native call
Workers run with `-XX:PerMethodTrapLimit=0`, so that the compiler [compiles every branch](../decisions/cold-workers.md). With it, the profiles show `Unsafe.allocateInstance` as a
native call wherever a lambda captures a value, so the compiler evidently gives up that intrinsic too. It is 6 to 8% of the engine's thread and 10% of the readers'.
With the two trap limits at their defaults that frame was gone, and query 5 took 17.6 s of the engine's thread where it had taken 23.4, and 8.2 s of the readers' where it had taken 11.2.
That is one run each, at rest. It says nothing of a move, which is what the options are for.

## What is still slow
- **Query 3 is as it was.** It has no timers, and on one machine it has neither the steady p99 of 215 to 306 ms nor the added 137 ms of the separate machines, so we could not find their cause.
- **A spare's first read of input** took 13 to 35 ms here. A stage with event time then asks every broker whether its topic has grown, which took up to 20 ms the first time. Nothing rehearses that question.
- **A closing window** takes 12 to 20 µs a timer when its state is not cached, and the profile is flat. Meanwhile the transfer stands aside, so 3 MB once took 9 s to land.
- **A closing can now outrun the snapshots** of a small cache, since only two are taken at once. With uploads delayed by 120 ms, ranges waited 70 ms for memory in two closings of three.
- **Query 5's second stage has one key** for each window, so one worker takes all of a window's counts, about 36,000.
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

## The first runs on separate machines
At `99805610` and `2724629d`, before timers and marks were made faster, and on another cluster than [the current figures](earlier-benchmarks.md#nexmark-with-more-state-than-cache).

| query | added p99, grow / shrink, ms | steady p99, ms |
| --- | --- | --- |
| 3 | 149 / -2, 130 / 137, 80 / -3 | 215, 280, 306 |
| 11 | 308 / 81, 214 / 183, 48 / -129 | 651, 374, 608 |
| 5 | -416 / -208 | 1,581 |
| 8 | -1,323 / 365 | 3,422 |
