# Combining and chaining

## The problem
NEXMark's query 5 sends about 36,000 counts to one key whenever a window closes. A profile showed that key's stage decoding, merging and encoding JSON for each of them, after the first stage had finished.
And every second operator with state cost a topic and a trip through Kafka, even if it kept the key.

## Where to combine
| option | why it won or lost |
| --- | --- |
| Partial aggregates in the sender's state, flushed by a timer | It combines most, but adds state and timers to existing stages, which is a change of the graph. Not built. |
| Objects held by the call's context, and encoded once | It saves an encoding, about 2 µs. But a function may change its arguments, so a failure could not be undone, and a codec's refusal would come after its call. Not built. |
| **Encoded records held by the commit's draft** | Nothing outlives a commit or passes a mark, so no protocol changes. If the job's code fails, the originals are still there to send. |

A partial aggregate names its state and format. We first meant to drop one whose state the reader lacks, as abandoned. That would have lost records that new code sends to old code in a rolling upgrade, so only a name that was given to `--abandon-state` is dropped.

## Chaining
It is a choice in the job, because a job's stages are known before anybody knows whether it is new. The hard part is time. During a timer's call the stage's watermark is already past that timer,
so a chained window would take the result for late, or close before it came. `Chain` orders the timers of one instant by depth, and shows each operator the watermark that a mark would have given it.
Shifting deeper timers by a millisecond would have been simpler, but their results would then follow their own stage's mark.

## Figures
    ./tidewater bench nexmark-q5 --workers 5 --peak 5 --warm-up 30s --steady 20s --window 1s --tail 0s --control 0s --seed 1 --no-relay

The builds ran in turn on 16 cores of a 32-core machine, whose other half ran the job of the next section. Every answer was right.

| query 5, ms | steady p99 | steady p50 |
| --- | --- | --- |
| `45f636bb` | 956, 767, 966 | 634, 588, 696 |
| with combining | 381, 404, 434 | 363, 358, 373 |

**The target of 150 ms is still missed.** Each worker fires about 7,000 timers at a closing, through a cache of 2 MiB, at 40 to 50 µs each. That profile is flat: misses, parking, eviction, the next timer and JSON each take a tenth to a fifth.

Two more changes came from profiles, and neither showed above the noise of the next table's sliding windows: 32 and 24 µs before, 29 and 27 with the first, and 30 and 28 with both.
- A timer that is set after its grain's page was evicted gets a page to itself. `0c71a9bc` rebuilt the page from the timer queue. We took that out again.
- Each step looked at every key that had a call waiting, which was 4 to 18% of the engine's thread in workers that were behind. That fix is small, and stays.

These are single runs of the engine on ports in memory, with 30,000 events for 10,000 keys and only the first-tier compiler, on a crowded machine. They include flushes and reads, but no Kafka, and their answers were not checked.

| µs of processor time an event | a cache of 512 MiB | of 256 KiB |
| --- | --- | --- |
| tumbling windows | 4.9 | 10.8 |
| sessions | 8.4 | 13.9 |
| sliding windows of five panes | 9.7 | 28.3 |
| an interval join of the stream with itself | 18.8 | 48.5 |
| a count and then a window, with `byKey()` | 6.2 | 19.4 |
| the same with `chained()` | 4.2 | 12.5 |

## A job of seven stages in a grow
An [earlier page](bills-in-a-move.md#not-built) has a worst second of 0.8 to 2.5 s for a billing job with a join and timers, on four cores. We expected watermarks or the join to stand still across the flip. They do not.

| 2 → 3 workers | added, ms |
| --- | --- |
| a job of that shape in virtual time (`StagesInAGrowTest`), longest latency | 16 |
| 16 cores, 3,000 events/s, `45f636bb`: the worst second's p99 less the median of the seven seconds before | 51, 47, 90 |
| the same with this page's first commit, which changes nothing for that job | 106, 64, 62 |
| four crowded cores, 1,200 and 1,000 events/s, `45f636bb`, with a profiler | about 650; about 2,100 |

On four cores the machine was full before the grow, and the calm p99 was 200 to 750 ms. The broker took a core, and the workers half a core to one each, much of it for each commit or for the compiler.
The new owner's engine thread ran for 0.5 s of its first 1.8 s. So that miss is one of processor time, and it stays until a commit with many small batches is cheaper.
