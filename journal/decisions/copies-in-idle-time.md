# Copies in idle time

This was first built at `89d024ce0`, and taken out because two simulated fault tests failed. It came back with [keys ahead](keys-ahead.md), and with [the changes below](#the-second-attempt).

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
Briefs are packed and taken in by slices of 32 KiB, and still travel in pieces of 256 KiB. A move that is behind an even pace earns at least 15% of the time,
and so do briefs, spans and files that events wait for. [Files go as they lie](files-as-they-lie.md), unless the link is narrow or dear.

**The price is a constant, and not a measurement:** 6 ns a byte, from two-core cloud machines. It falls to 1.5 on a loop that is nearly idle, for pieces that end misses, and as far as a large move needs.
So 15% bounds a copy's time on the loop, but a move that is far behind can take more than that on other threads.

## What it leaves of the pacers
Nine rules went, with `TransferRate`, `YieldTrial`, `LoadWindow` and half of `SourceRelief`: yielding to late events, yielding to queued fetches, the trial of yielding, the floor past the deadline,
the floor for a move that would end late, a stopping worker's rate, hurrying beside an idle core, a source's word that it is busy, and sparing a source whose fetches queue.
They went together. We had no time to switch each off in turn, and the benchmark ran only the public load without them.

Eleven remain around the copy. The prefetchers of the cache are not counted here.

| | kept for |
| --- | --- |
| `CopyBudget`, with its 15% | `CopiesInIdleTimeTest` |
| `MovePace` | the deadline |
| `LinkRate`, with `CommitDelay` | narrow links; `MigrationThrottleTest` |
| the limit on bytes in flight | the same |
| a floor for briefs, now only on the link | commits that a full loop delays look like a queue; not measured by itself |
| no files while a brief is on its way | [an earlier finding](first-seconds.md#what-we-changed), not measured again |
| misses at the store earn bytes; a lost working set is not paced (two rules) | failovers, not measured again |
| an answer that is overdue goes at once | its asker's timeout |
| overdue pieces come from the store (`SourceRelief`) | `WeakSourceTest` |
| prefetches and merges wait for idle time | not measured by itself |

## Figures of the first attempt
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

## The second attempt
**Briefs get the fixed share from the first second.** On separate machines a full receiver in a herd missed for 14 s, because its briefs came slowly. With shards, a brief takes its receiver's loop under 1 µs, and a miss over 10.
So to let briefs wait for idle time only adds to a full loop's work. They still come in slices, and never take more than 15% of it.

**A piece of briefs is encoded and compressed by a task.** That was half of what the old owner's loop spent on briefs, and took over a millisecond in one go.

**One turn takes all the slices that the budget has time for.** A full loop comes to the copy only once in a step.

None of the three failures of the first attempt came from the copy. The simulator now counts idle time, and that had changed the dice.

| failure | cause | what we did |
| --- | --- | --- |
| `AutoscalingTest`'s hot key grew by two workers | The worker with the hot key counted as one of a full majority, so its 66% became the ceiling for all | Such a worker no longer counts |
| `SlowWorkersTest`'s slow disk, 604 ms at `dff9051c5` | No range had moved yet. Its events waited 260 to 490 ms, around the 400 from which they count as late, so the worker was left after 13 s and not 3 | Nothing. It did not recur with 76 other dice, and can come back with any change |
| seed 11 at `9c9851811` | A worker served a probation of over 30 s, as designed, and the check of progress took the unfinished plan for a stall | Nothing. The check is as strict as it was, so such a seed can come back |

Two more showed up. `OperationsTest` shrank twice where it should once, since ranges report a mean over more than its window of 4 s. The policy now leaves that lag out of a calm.
One case of `ManyReturnsTest` failed once at a check of its own set-up, before its fault: the grow had not shifted keys to the first source.

### Figures
    ./tidewater bench moves --cases CASE --history 700 --page-cache 100 --jar plain-job.jar --generator com.kestrel.metering.History

Both builds have keys ahead and plain files. Four jobs ran side by side on 32 cores, twice, with every answer right. The hypervisor withheld 22% of the time in the first round and 16% in the second,
and the benchmark's relay was far behind in most, which we have not traced. A third round failed as it imported its history, but for one job.

| worst second's p99 in ms; two runs | no rescale | first grow | first shrink | the shrink landed, s |
| --- | --- | --- | --- | --- |
| public, the old pacers (`4b7826dfb`) | 86, 110 | 191, 127 | 215, 205 | 35, 34 |
| public, the budget (`686fe7547`) | 182, 76 | 271, 214 | 177, 253 | 31, 29 |
| herd, the old pacers | 136, 203 | 242, 226 | 884, 408 | 34, 33 |
| herd, the budget | 311, 164 | 334, 123 | 935, 316 | 31, 30 |

**So the budget has shown no gain in p99.** It replaces nine rules at about the same latency. Grows needed 13 to 35% fewer fetches with it, and shrinks about as many.
That one job, of the old pacers and alone on its machine, had 59, 85 and 151 ms. So the host decides more than the pacer does.

Single runs on our own busy machine scattered as widely. A herd's grow and shrink had 406 and 1,665 ms with the budget, and 679 and 350 without. In a calmer minute, and after a control, the budget had 90 and 116.
Chains of five orders had 227 and 80, with a steady p99 of about 48.

## Where the rest goes
These are from the runs on our own machine, where a ballast takes 30% of each core.

| | measured | floor |
| --- | --- | --- |
| a new owner's wait for the handover | 11 to 45 ms, of which 6 to 18 come after the release | one commit, 6 to 10 ms, and a one-way trip |
| a collection on a new owner in its first 3 s | 7 to 19 ms, four times a second | not calculated; each copies about 10 MB of inherited keys |
| a shrink's receiver in a herd, ms/s of its engine's thread | 443 | 312 for the same herd with no rescale |
| of that difference: copies; decoding messages and fetching; opening inherited keys; running ahead | 60; 23; 13; 21 | |

We changed neither the handover nor the collector, since neither is now the largest part.

- **The engine's thread is the limit.** A full one runs for only half to two thirds of the time, and [no priority that we may set changes that](files-as-they-lie.md#threads). A receiver that needs more than that falls behind whatever the copy does.
- **Cold code.** The optimizing compiler takes 300 ms in a new owner's first second. The worst second of the chain of orders came as a range first returned to its old worker, and a third of that profile was in code that was not yet optimized.
- **All of a worker's new ranges begin at once.** [Flipping them in turn](a-drain-that-stays.md#what-is-left) is the next thing to try.
- **A piece of a file costs its receiver's loop about 0.15 ms,** most of it to ask for it. Pieces twice as large would save 2% of that loop.

## Wrong guesses
- **That a copy's bytes could be counted any way at a fixed rate.** Counting eight more for each key shifted `ManyReturnsTest`, so that a range landed before its owner came back. The count is as it was.
- **That briefs could wait for idle time once misses were cheap.** See the second attempt.
- **That the simulator had idle time.** Its loop called all time idle. It now counts pauses and long calls, which shifts every seed. Seed 11 then ended with a worker on probation for over 30 s,
  which the check of progress took for a stall.
