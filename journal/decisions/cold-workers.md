# Cold workers

## The problem
The first full run of `bench everyday` added 904 ms to p99 when growing and 24 ms when shrinking. The protocol is the same
both ways; the difference is that growing hands ranges to JVMs that have never processed an event.

## Warming up
- *An AOT cache* saves class loading and gives the compiler profiles, but compiles nothing ahead, and needs a training run
  for each job's jar. Not built; measured below.
- *Following the real input with scratch state* has the right data, but there is none when a cluster starts, and it never
  takes the paths of a move.
- *A drill:* a throwaway cluster inside the process, on real sockets and files, that runs sample events from the job and
  keeps splitting, merging and failing over. We built this, and later [fed it real input](warm-up-on-real-input.md).

On a quiet 32-core machine, alternating, at the baseline commit (the runs without a drill were also shorter):

| added p99 when growing, ms | | | |
| --- | --- | --- | --- |
| no drill | 657 | 434 | 754 |
| four seconds of drill | 49 | 74 | 88 |

## The heap
We guessed that the drill would be enough. With it, but with a heap that the JVM grows and shrinks as it likes, one run on a
busy machine still added 302 ms, and collections took 100 to 330 ms. An idle spare's heap had been seen to shrink to 46 MB, and
on a virtual machine the first touch of a page is slow. With the heap fixed, touched at the start and in huge pages, a run
of the same size added 16 ms, with collections under 45 ms once started. Both were single runs under uneven outside load. The
price is the memory, and some seconds at the start.

## One core
On 1-core machines four seconds compiled almost nothing. A new worker spent over half its time in the optimizing compiler
and fell 9 s behind. So a spare now drills until the compiler is quiet (53 to 74 s there) or it is given a range, and from
then on the compiler runs at a lower priority. With that and cheaper misses ([misses.md](misses.md)), a somewhat smaller run's worst
second that we saw was 2.1 s: better, and still a miss. The compiler kept a third of the core for half a minute. The
drill did not run the S3 client, and real traffic undid some of what was compiled for the samples.

## Code that survives the move
The compiler's log showed what it was doing. In its first 15 s with ranges, a drilled spare threw away 89 optimized methods,
most for a branch or a class that the drill had never shown them, and ran them in the interpreter until they were compiled
again. No drill can show every branch, so we stopped the compiler from betting on them.

All figures below are from a shared machine, and are for finding the way. One worker grows to two, each confined to one core
from its start, at 18,000 to 20,000 events/s; they cover the spare's first 15 s. Each row adds to the one above; the two runs
with less inlining also had other collectors.

| | methods thrown away | optimizing compiler, ms a second |
| --- | --- | --- |
| as it was | 89; with S3, 99 | 192; with S3, 341 |
| no traps for unseen branches | 21 | 159 |
| less inlining | 13 | 74 |
| no type speculation; bad records and the S3 client in the drill | 1, 1, 1 | 78, 243, 101 |
| **Kafka's code compiled at a tenth of the usual counts** | 3, 3, 4 | 31, 76, 81 |

The 243 was mostly one method of Kafka's selector, which held the compiler for four seconds. Alternating with `a7fd4a4`, and
with the [collector's](collector.md) new flags too (80,000 meters of 768 slots, S3, shortened):

| | thrown away: spare; old owner | compiler, ms a second: spare; old owner | added p99, ms |
| --- | --- | --- | --- |
| before | 101, 71, 86; 22, 7, 18 | 183, 158, 239; 127, 77, 84 | 68, 104, 52 |
| after | 3, 3, 4; 1, 0, 1 | 31, 76, 81; 32, 30, 36 | 66, 58, 51 |

The mechanism is gone, but at this size the core had room for it, and the gain in latency is within the noise. So is the price:
draining a backlog gave 268, 219 and 176 thousand events a CPU-second before, and 293, 200 and 223 after.

**The drill** now feeds a fifth as fast and stops at a busier compiler, which has one thread for each tier. Alone on one core it
takes 21 s and 22 CPU-seconds, where it took 66 and 70; beside Kafka and with S3, 24 to 52 s. For a job on S3 it takes the real
client through a bucket of its own on loopback. `/v1/ready` says when it is over, and the benchmark waits for that. A worker
that is given ranges at once still has only a few seconds of drill, and compiles its side of a move during the first one.

What lost, in single runs. Each is a JVM option or one command, so there is no code to keep.
- *The first tier only* (`TieredStopAtLevel=1`) is warm in 6 s and never recompiles, but the loop took 3.2 µs an event
  instead of 2.0, and loading history took 83 s instead of 51.
- *Still less inlining* (50 bytes, 6 levels) saved the compiler nothing more.
- *An AOT cache with profiles,* trained on the drill, shortens the drill from 21 s to 15. In place of a drill, the worst
  second's p99 was 550 ms, against 818 with neither and 101 with the drill. It is 43 MB, to be made for each job and JDK.
- *The compiler at idle priority* (`chrt --idle`) gave 1,830 ms. Kafka's thread used three times its usual CPU, which
  suggests that it was spinning on a lock that the compiler held. The compiler stays at a niceness of 6.

## The Kafka adapter
The drill's log is in memory. A spare also commits and samples input on the real one, but only 40 times a second, and it never publishes. In the grow of a job with four stages and 48 partitions,
48 of the 128 methods that the new owner optimized in its first 1.5 s were the adapter's, and it loaded 135 classes, most of them for its first results.

| option | |
| --- | --- |
| Run the whole drill on the real adapter | It needs a broker that answers a dozen kinds of request truly. Not built |
| Use the real brokers harder | A spare may write to no output. Not built |
| An AOT cache, compiled eagerly | Not tried again. It fits one build and JDK, its flag is experimental, and the benchmark's network agent rewrites classes, which such a cache does not allow |
| **`KafkaDrill`: the real adapter against a broker on loopback that keeps nothing** | Chosen. It costs a spare some seconds of processor time. It has no TLS and no login, so that code is not warmed |

With it the new owner loaded 52 classes in those 1.5 s. That grow added 180 ms, against 509 with the same profiler, and 276 without one. These are single runs, and the first also has [a budget for copies](copies-in-idle-time.md) that is not in the product.
With the drill alone, on a busier host, it added 393 ms to a steady p99 of 425. **So the drill warms that code, but no gain in latency is shown yet.**

**Not built: a drill for the old owner's side** in a worker that was given ranges as it started. Each such worker compiled about 70 methods in the first second of its first move.

## What compiling every branch costs
With no traps allowed, the compiler also gives up every intrinsic that needs one, such as the allocation of a lambda. We looked for a way to keep those and still compile every branch.
One worker of two cores ran the plain job with 100,000 meters, and every answer was right. Each row ran three times on a quiet machine, side by side with today's options. The host's own speed varied by a third between rounds, so the figures are ratios within a round.

| events for a CPU-second, against today's options | draining | at 15,000/s |
| --- | --- | --- |
| the usual traps | 1.14, 1.10, 1.11 | 1.17, 1.15, 1.14 |
| the usual traps, and no profile of branches (`-XX:-C1ProfileBranches`), which should leave none unseen | 0.99, 0.99, 1.02 | 1.06, 1.10, 1.10 |
| the usual inlining | 0.92, 0.97, 0.95 | 0.76, 0.86, 0.95 |
| the usual traps and inlining | 1.18, 1.11, 1.12 | 0.70, 1.05, 1.02 |
| the same with no profile of branches | 0.94, 0.82, 0.91 | 0.66, 0.91, 0.81 |
| a young generation of 240 MB, not 80 | 1.16, 1.18, 1.06 | 1.05, 1.08, 1.03 |

**No option changed.** The usual traps gain a seventh in calm, but they are what throws code away in a move's first seconds, when a worker is shortest of time. Our guess was that the intrinsics make that gain. The second row has them and gains little, so most of it is the branches that are left out.
A larger young generation lengthens the pauses of a move, and was not tried in one. More inlining loses because the compiler is still at work a minute after the start.
