# Copies in idle time

**This is built, and is not in the product.** It is whole at `89d024ce0`, and reverting `be42de091` brings it back. Two simulated fault tests fail with it, and its gain is not shown beyond the noise.
[What it needs](#what-it-needs) lists the next steps.

## The problem
The [pacer](steering-a-copy.md) steers a rate by how late events are, with a floor of 14 MiB/s for briefs. So it acts only once events are 50 ms late, and briefs never yield.
A piece of 256 KiB is packed in one go, and taken in in one go. Profiles of [the benchmark](hard-benchmark.md#predicting-the-first-seconds) at `952ee5601` showed where a first grow's time went:

| | |
| --- | --- |
| a sender of files | 600 ms/s on other threads, of which 360 compressed and 90 copied arrays |
| their receiver | 360 ms/s, of which 150 decompressed |
| the old owner's first second | 104 of the loop's 392 ms packed briefs |
| the new owner's first 2 s | the optimizing compiler took 290 to 360 ms/s |

## Options
| option | |
| --- | --- |
| A queue in the event loop that runs only when nothing else is ready | Not built. It cannot see the work on other threads, and would keep the engine's thread on its core all the time |
| Smaller messages | Not built. Each range asks for one piece at a time, so a round trip would bound the briefs |
| Idle priority for threads | It [has done harm](cold-workers.md#code-that-survives-the-move) |
| **A budget that the loop's idle time fills** | Built. It needs nothing new of the loop, and the simulator runs it |

A copy earns a nanosecond for each idle one, and can save up a millisecond. It pays its measured time on the loop, and a price for each byte that stands for the other threads.
Briefs are packed and taken in by slices of 32 KiB, and still travel in pieces of 256 KiB. A move that is behind an even pace earns at least 15% of the time.
Files go as they lie, unless either end has met a queue at under 64 MiB/s.

**The price is a constant, and not a measurement:** 6 ns a byte, from two-core cloud machines. It falls to 1.5 on a loop that is nearly idle, when events wait for the files, and as far as a large move needs.
So 15% bounds a copy's time on the loop, but a move that is far behind can take more than that on other threads.

## What it leaves of the pacers
Ten rules went, with `TransferRate`, `YieldTrial` and `LoadWindow`: yielding to late events, yielding to queued fetches, the trial of yielding, the floor for briefs, the floor past the deadline,
the floor for a move that would end late, a stopping worker's rate, hurrying beside an idle core, a source's word that it is busy, and sparing a source whose fetches queue.
They went together. We had no time to switch each off in turn, and the benchmark ran only the public load without them.

Ten remain around the copy. The prefetchers of the cache are not counted here.

| | kept for |
| --- | --- |
| `CopyBudget`, with its 15% | `CopiesInIdleTimeTest` |
| `MovePace` | the deadline |
| `LinkRate`, with `CommitDelay` | narrow links; `MigrationThrottleTest` |
| the limit on bytes in flight | the same |
| no files while a brief is on its way | [an earlier finding](first-seconds.md#what-we-changed), not measured again |
| misses at the store earn bytes; a lost working set is not paced (two rules) | failovers, not measured again |
| an answer that is overdue goes at once | its asker's timeout |
| overdue pieces come from the store | `WeakSourceTest` |
| prefetches and merges wait for idle time | not measured by itself |

## Figures
    ./tidewater bench moves --cases public --page-cache 100 --jar plain-job.jar --generator com.kestrel.metering.History

All runs had every answer right. The host's other 24 cores were full, mostly with tests.

| added to p99, ms; one run each | no rescale | first grow | first shrink | landed, s |
| --- | ---: | ---: | ---: | --- |
| before | 43 | 238 | 78 | 40, 39 |
| the budget, slices and plain files | 71 | 155 | 25 | 44, 31 |

After the grow's first second, the worst second fell from 290 ms to 87. We did not measure the three parts apart.
That grow missed its deadline of 43 s, so the price now lets a loop that is a quarter idle keep the pace, where it was a half.

Later the hypervisor withheld 9 to 16% of the machine's time. These are the worst seconds' p99 in ms, since some steady stretches were spoilt. Each is one run, and the last two rows have the drill of the Kafka adapter.

| | withheld | no rescale | first grow | first shrink | landed, s |
| --- | ---: | ---: | ---: | ---: | --- |
| `9d552cb60` | 9% | 857 | 210 | 275 | 38, 40 |
| the budget | 16% | 144 | 217 | **1,533** | 41, 40 |
| the budget, with keys fetched ahead (`f02997ea4`) | 13% | 98 | 171 | 196 | 39, 36 |

**The bad shrink looks like this design's weak point.** Both receivers' loops were full for 15 s. Briefs came at under 4 MB/s in the first 6 s, so 67,000 keys were fetched by a miss, at several times the price.
[We had seen that before](first-seconds.md#what-we-changed). The budget should probably come only together with cheap misses.

## What it needs
- `SlowWorkersTest.aSlowMachineCostsItsEventsTwoSecondsOnce` fails for a slow disk, with 604 ms where 300 are allowed. `AutoscalingTest.aKeyThatNoWorkerCanKeepUpWithGetsOneWorkerMoreAtMost` grows by two workers.
  Neither has been traced, or run on the commit before. The change also makes the simulator count idle time, which may be the cause.
- A second reader for its change to the check of progress, which is described below.
- Three pairs of runs on a quiet machine, with the hard loads and a narrow link, and each remaining rule switched off in turn.

## Where the rest goes
What is left is a grow's first second. The floor for it is a handover of 10 to 50 ms and a round trip for each read of input.

- **Misses.** Nearly every event of a new range misses, at about 40 µs on each side where a multi-get takes 3.
- **The job's functions are cold,** unless it allows a warm-up. So is the old owner's side of a move, if it was given ranges as it started.
- **Lambdas.** In two profiles 9 to 13% of the loop's first seconds went to allocating lambdas through a native call. `PerMethodTrapLimit=0` seems to keep the compiler from doing that in line. We have not tried another limit.
- **Collections** take 20 to 46 ms while briefs arrive.

## Wrong guesses
- **That a copy's bytes could be counted any way at a fixed rate.** Counting eight more for each key shifted `ManyReturnsTest`, so that a range landed before its owner came back. The count is as it was.
- **That the simulator had idle time.** Its loop called all time idle. It now counts pauses and long calls, which shifts every seed. Seed 11 then ended with a worker on probation for over 30 s,
  which the check of progress took for a stall. That check now allows for probation, within its minute.

## Not built
Dropping copied files from the page cache, since the benchmark cannot show that they evict anything.
