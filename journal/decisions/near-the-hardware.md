# Bringing an event's cost nearer the hardware's

At `f82a90be` a metering event cost a worker 12 µs in a backlog, and 17 µs at a steady 15,000 a second. The same job on a hash map, with its
codecs and LZ4 but no Kafka, costs 1.8 µs. We aimed at 3 and 8 µs, and **missed both**: an event now costs 7 and 12 µs.

## Results
`f82a90be` and `3064a4c6` ran in turn, three times each, on a machine with 32 virtual cores that ran only these benchmarks, each on its own cores. Seeds were new, and every answer was right.
Each figure is the median, with the worst run in brackets. CPU is that of the whole worker process.

    taskset -c 0-6 ./tidewater bench throughput --workers 1 --partitions 4 --meters 200000 --history 24 --traffic zipf \
        --warm-up 25s --drain 20s --hold-rate 15000 --hold 50s
    taskset -c 7-16 ./tidewater bench nexmark-q5 --workers 5 --peak 5 --warm-up 50s --steady 30s --window 1s --tail 0s --control 0s

| | before | after | target |
| --- | --- | --- | --- |
| draining, µs an event | 11.8 (12.9) | 7.2 (7.4) | 3 |
| 15,000 events/s, µs an event | 21.5 (23.2) | 17.1 (18.8) | 8 |
| 15,000 events/s, broker bytes an event | 211 (219) | 160 (172) | 160 |
| NEXMark query 5, steady p99 in ms | 882 (921) | 710 (748) | 150 |

The same runs had a throwaway driver that counts results without checking them. It sums the CPU time of the worker's threads, but for the compiler's.

| µs an event | before | after |
| --- | --- | --- |
| the bundled job, draining | 12.0 (13.2) | 7.1 (7.2) |
| the bundled job, 15,000/s | 16.9 (17.8) | 11.6 (12.6) |
| `bench/plain-job`, draining | 17.8 (19.1) | 11.5 (12.3) |
| `bench/plain-job`, 15,000/s | 21.7 (23.0) | 17.6 (17.9) |

All these meters have a short history, where the first change below gains most. Long histories were not measured.

## What each change gains
These are single runs, side by side on four cores of a busy machine, so only their differences mean much.

| change | by itself |
| --- | --- |
| Several cells of a page are overwritten in place. Before, two writes encoded and allocated the page again. | draining: 18.2 → 9.8 µs |
| A key remembers where its value and its last two map entries lie. | 9.8 → 8.4 µs, for 24 more bytes a key |
| SST blocks use native LZ4. | Within the noise of our runs. LZ4 in Java had been a quarter of flushes and compactions in a profile, and is now about a tenth. |
| Journals and outputs use zstd at level 1. | 209 → 157 bytes an event, for 0.4 to 0.7 µs more |
| A cold key's usual pages are loaded before its call starts. | the engine's thread after a failover: 49 → 42 µs an event. Other changes lay between those two builds too. |
| A backward read tells what follows its bound. | 10,000 scans from a rising bound: 35 s → 0.09 s |
| An idle job sends marks only when a timer waits for them. | seven stages, 40 partitions, two workers: 1,312 → 5.8 KB/s, against a target of 5 |
| A flush skips groups that a later one overwrites; small fetches are decoded on the I/O thread; a continuation is made without a native call. | Not timed apart. The code that they shorten took about 0.4, 0.2 and 0.1 µs in profiles. |

## Decisions
**zstd by default.** Every node must be able to read a journal, also one that can load no native library. Such a node reads zstd in Java and writes LZ4.
gzip needs no library, but we expected it to cost several µs an event, and did not try it. `compression.type=lz4` is for services and readers that lack zstd.

**Outputs still count towards a flush.** Counting only cells would make flushes 2.5 times rarer, which we tried as `snapshot-journal-bytes=80MiB`. In one pair of runs that saved 0.8 µs of 16.
But reading and folding the journal after a failover went from 0.28 to 0.66 CPU-seconds, and a move would copy as much more. The longest waits, 5.6 and 4.4 s, were set by cold
misses and say nothing. Failovers and moves rank above CPU, so the default stays.

**Fewer parks, and not a cheaper check.** Each park walks the stack for held monitors. After a failover that was 35% of the engine's thread. The JVM's
own list of locks would be quicker to read, but it lacks inflated monitors. `UsualMisses` avoids most parks instead. The sampled full look,
which only guards against agents that rewrite classes, was 13% of the engine's thread in query 5, and is now made a tenth as often.

**Hops are quick only while that is cheap.** What an earlier stage has sent is read and committed after 2 ms, and not at the next interval. Brokers pay for each batch, so the pause grows
by 0.2 ms for each batch in a commit. From about 60 batches on, the job keeps to its interval as before; so does any job with 960 partitions. Our first rule averaged the batches, and
empty commits between wide ones made an idle job of 320 partitions write more than its test allows. The pause now rises at once.

Here the two builds ran in turn again, three times each, with the unchecked driver: one worker, one broker on other cores, 20,000 keys and 15,000 events/s. The job with hops has four partitions.

| | before | after | target |
| --- | --- | --- | --- |
| what each of three `keyBy`s adds to the median, ms | 27.0 (27.2) | 4.6 (4.9) | 6 |
| that job's p99, ms | 115 (119) | 60 (65) | |
| its commits a second | 40 | 267 | |
| its worker's µs an event | 22 (25) | 39 (42) | |
| its broker's µs an event | 26 (28) | 45 (47) | |
| metering, and afterwards with `latency-objective=30ms`: p99 in ms | 36.5 (38.5) | 16.2 (17.5) | 15 |
| its worker's µs an event | 15.5 (17.7) | 21.0 (23.3) | |

So **quick hops cost a lightly loaded job three quarters more CPU**, on workers and brokers alike, and no setting turns them off. Four commits an interval would have been enough, where it makes nearly seven.
An earlier set of runs gave the broker, the sender and the worker only four virtual cores together. There the median of three hops went from 240 to 161 ms, and the p99 with the objective was 34 ms on three cores.

## What lost
- **A short cut past Jackson for plain records** (`130b0bc5`). In a loop of its own, a usage record took 433 ns to write as an output instead of 1964, 1080 to write as state instead of 3108, and 322 to read instead of 1855.
  It was a second JSON parser to keep right, so we removed it. Tuning Jackson itself has not been tried.
- **Shorter sweeps of a cache that stays full** (`b54a1ff5`). The sweep is 18% of the engine's thread in query 5. But closing 20,000 timers in `BacklogTest` then took 205 ms, where 200 are allowed.

## What is left
We had guessed that redesigns would reach the targets: flushing from pages, and writing a commit's bytes once. The profile after the cheap changes is flat, so we built neither.
Of 16 µs at a steady rate on the busy machine, calls took 3.5, flushes 2.4, compactions 1.3, compression 1.7, and the Kafka client and the work of each commit about 4.
Sorting and merging groups, which a flush from pages would save, was about 1 µs, and such a flush would read the pages on the engine's thread. Copying a commit's bytes was under 0.3 µs.

The worker's JVM options, which [protect moves](cold-workers.md), cost about a sixth of an event. With them a capturing lambda is allocated through a native call, probably because of `PerMethodTrapLimit=0`.
De-duplication by random ids has [a page of its own](entry-filters.md).

## A second round
[Flat keys](flat-keys.md) came first. The figures here are single runs of the unchecked driver on two cores of a busy machine, with the first command's load.

| change | by itself |
| --- | --- |
| A flush sorts and visits its groups once for both families, compares names as they are encoded, and compresses blocks in place. | the flushing threads: 1.1 to 1.4 → 0.6 µs an event, beside an unchanged 1.0 for the Kafka thread. The earlier runs had a longer history. |
| A batch of loads is read in the order of its keys' hashes. | 20,000 timers in `BacklogTest`: 24,553 → 3,451 reads. Flat keys had raised that from 17,328, because a cache that holds more writes larger files. |
| The compiler's usual traps. | Nothing that showed above the noise, so they stay off. |

**Both targets are still missed.** In a backlog the engine's thread takes about 3 µs, of which the job and its codecs are 1.2 and waiting for memory 0.5. Compression takes 0.8, flushes and compactions 1.1, and the collector 0.3.
At 15,000 events/s the engine's and the Kafka threads take 8 µs more than that. It goes on 40 commits a second: system calls and wake-ups 3, zstd on small batches 1, sealing 1, and ticks, heartbeats and answers 2.
A selector on the engine's thread would save about 1 of those, and was not built. A flush from pages would save at most the 0.6 µs that flushes now cost, and was not built either.

Query 5 was as slow with flat keys as without: a p99 of 721 and 703 ms, on one worker at 6,000 events/s. Its profile is flat too. Every count of a window goes through one key of the second stage, as JSON,
so we expect that 150 ms needs those counts combined before the `keyBy`.
