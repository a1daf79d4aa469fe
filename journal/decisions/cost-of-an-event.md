# What an event costs

The target is five times the better peer's events per worker CPU-second. We had 1.1 to 1.3 times, used 12 µs an event at the
everyday rate, and put nearly twice Flink's bytes on the broker.

**All figures here are from nine cores of a busy shared machine**, where the same build and settings ranged from 760,000 to
1,000,000. They are for finding the way, and small steps were judged by their share of a profile. Every answer was right.

- *Draining:* `bench throughput --workers 1 --partitions 20 --meters 10000 --drain 15s --hold 0s`; *more keys* is 50,000 meters of 700 slots.
- *Steady:* `bench everyday` with two workers of 8 partitions and 15,000 events/s each, 20 s after 40 of warming up. Its "after" figures are from `d1deab5`.

| | before (`f7de59f`) | after (`628c4db`) | Kafka Streams |
| --- | --- | --- | --- |
| draining, thousand events a CPU-second | 238, 249, 262 | 999, 927 | 213 |
| draining, broker bytes an event | 263 to 287 | 61 to 64 | 71 |
| more keys, thousand events a CPU-second | 174 | 425, 418 | not run |
| more keys, broker bytes an event | 393 | 83 to 88 | not run |
| steady, cores a worker | 0.18, 0.20 | 0.14 | |
| steady, broker bytes an event | 418 | 225 | |
| steady p99, ms | 18, 19 | 32 | |

That is about 4.5 times Kafka Streams with few keys, so **the target is still missed**. Most of the gain comes from keys that recur
within a backlog, which is also how Kafka Streams' cache gains. With the real fleet's 200,000 keys a worker there will be much less.

## At the end of the log, the cost is in requests
Half of a worker's time was the Kafka thread, and a third was in the kernel. A worker read every 5 ms and committed every 10, out of
step, so an event waited for both. Now it reads once an interval and commits as soon as that is processed (`Cadence`, `1006bc1`):
by design one fetch, one append and one publish an interval for each broker involved, 120 requests a second where there were 400.

| | p99, ms | cores a worker | Kafka thread's wake-ups a second | broker's cores, the load's share included |
| --- | --- | --- | --- | --- |
| before, 10 ms | 18.9 | 0.20 | 1,047 | 0.69 |
| one beat, 10 ms | 15.5 | 0.18 | 732 | 0.59 |
| **one beat, 25 ms** | 32.0 | 0.14 | 298 | 0.44 |

We expected the cost to fall as the requests did. It fell by under a third: what is left is mostly code and state that have gone cold
in the processor's caches between beats. Running Kafka's selector on the engine's thread would save more wake-ups, and was not built.

## Bytes
An output is on the broker twice, in the journal and in its topic. Batches of 1 KB or more are now compressed with LZ4, on the Kafka
thread, and sent so if that saves an eighth. `736ba62` has both sides (`-Dexperiment.compress=none`).

| steady | bytes an event | Kafka thread, ms a second | both workers' cores | broker's cores |
| --- | --- | --- | --- | --- |
| plain | 414 | 44 | 0.30 | 0.49 |
| **LZ4** | 225 | 54 | 0.30 | 0.50 |

LZ4 is 6% of the profile. Compressing outputs once, for both uses, would save about a third of that, but the engine would have to unpack
batches to join or resend part of them; it was not built. Nor was leaving outputs out of the journal, which needs deterministic jobs.

## In a backlog, most results are superseded
Ranges took turns of a millisecond and commits lasted 10 ms, so a commit held a few events of many keys. Now ranges that are far behind
take whole reads in turn, and a commit may last four intervals while it is under an eighth of the backlog (`1006bc1`). That alone gave
505,000 and 72 bytes an event. Ranges that keep up still go first, but share the longer commit.

| share of a draining worker's time, % | before (3.6 µs an event) | after (1.3 µs, `356df85`) |
| --- | --- | --- |
| finding and reading the value | 19 | 11 |
| parsing the event | 2 | 8 |
| the rest of the job's call, encoding included | 15 | 23 |
| taking writes and outputs, and sealing | 14 | 15 |
| Kafka thread | 11 | 11 |
| snapshots and merges | 11 | 2 |
| collector | 10 | 11 |

- A bill leaves a hundred pages in its key, which every later event searched. A key now remembers where its value lies (`c4074fa`).
- Results were still encoded only to be overwritten. With a `CopyingCodec`, a key's second and later events in a commit keep a copy of the
  value, and only the last is encoded (`31d5642`). The price is that such a codec must not fail, since its event is over by then. Lending
  the job the engine's own object would save three copies an event, but a call that misses or throws would leave it half changed.

The profile is now flat, and mostly waits for memory. With more keys, work for each key in each commit leads: sealing 14%, the collector
17%, LZ4 6% and snapshots 6%.

## What did not work
- **Reads of 2 MB** in place of 1, for more superseding (`d1deab5`): 783,000, and 361,000 with more keys, with no clear saving in bytes.
  The collector's pauses took two to three times as long.
- **A byte-level JSON writer** was no clear gain in a loop of its own (125 to 142 ns against 128 to 177). It stayed because its share of
  the worker's profile was 8% against 11%.
- **Making a call's scratch objects young**, to spare G1's write barrier, moved about 3% of the profile. It was not worth its obscurity.
- **JVM options.** Capping the young generation, with 8 MB regions, stopped concurrent marking in five runs, but capping it with the workers'
  present 4 MB regions did not. Restoring the compiler's default inlining made no difference that showed above the noise.
- **A lambda for each event** was 6% of the profile, because under the workers' compiler options it is allocated by a call into the JVM.

## Would state off the heap reach the target?
The boldest design left is to keep pages in slabs that the collector never sees. G1's threads are 18% of a draining worker, and its write barriers perhaps a tenth
more. Before building that, we tried JVM options that take much of the same cost away. One worker and 10,000 meters, alternately, on four cores of an
overloaded machine; the two series ran at different times. Every answer was right.

| | thousand events a CPU-second |
| --- | --- |
| as it is | 785, 751, 620 |
| the parallel collector, whose barrier is one store, with 512 MB young | 649, 641, 607 |
| the same, with the compiler's default inlining and speculation | 465, 753, 637 |
| as it is, again | 557, 441, 353 |
| G1 with 512 MB young and no concurrent refinement | 478, 598, 622 |

The noise is as large as any difference, though the last row deserves a quiet machine. But even a collector that cost nothing would give a factor of 1.4, and the
target needs more than 2. A quarter of the profile is the job's own function, which the peers pay too. **The slabs were not built.**

## The plain job
The metering job was later rewritten plainly, so that every event reads two entries of a map and writes one. Its cost must stay within 10% of what 0.1's engine
needs for the same job. At `88800f7` they were level, and at `c6a7fbff` ours was 17% dearer.

We suspected the new machinery around a call. It was not that: in a profile, making and entering a continuation took 2% of the engine's thread, and noting which call
is running under 1%. Run side by side on a busy machine, the two engines had much the same profile, and drained 76 and 77 thousand events a CPU-second. **We found no single
cause**, and the runs below vary by as much as the gap did. The compiler's threads took over twice as long in the new engine, perhaps because a job's first workers no
longer have samples of it to warm up on. We did not follow that up, and went for what was large in both engines.

- **Every event was journaled.** Only a lone value overwrote its key's previous group in a commit. Now any group does that has the same size and writes all the
  same cells, which leaves less to compress, collect and fold into snapshots.
- **Finding a page took 15% of the engine's thread**, since each step of the binary search waits for main memory. A key now tries the last four pages that it found,
  and those are fetched for 16 events at a time. Finding fell to 3%, and reading a page's first bytes also got cheaper, but fetching ahead takes 11%.
- **A fifth of a snapshot's time was the wait for each group's first bytes.** They are now fetched 64 at a time.

`bench throughput --history 96 --drain 10s --hold 0s`, taking turns on 32 idle cores. Every answer was right. The three changes were measured only together.

| | 0.1's engine | with these changes |
| --- | --- | --- |
| thousand events a worker CPU-second | 168, 156, 143; 133, 123, 163 | 165, 136, 183; 149, 201, 201 |
| thousand events a second, two workers | 579, 539, 489; 445, 403, 565 | 450, 456, 506; 517, 558, 551 |
| both workers' cores | 3.45, 3.46, 3.42; 3.34, 3.29, 3.47 | 2.72, 3.37, 2.76; 3.47, 2.78, 2.74 |
| broker bytes an event | 130, 133, 134; 130, 130, 132 | 101, 102, 98; 100, 97, 97 |

Each cell has two series of three, the second at `094df9af`. In 0.1's slowest run the host was short of processors. By the medians of all six, an event costs 14% less and
the rate is the same, so the saving is in the background threads. Two of our runs used 0.7 cores more than the other four, and we do not know on what.
