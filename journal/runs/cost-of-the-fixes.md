# What the fixes after `6bfbb9f` cost

Each [bug's page](../README.md#bugs) says what its fix costs in availability and formats, and [the changelog](../../CHANGELOG.md) says what a user must do. This page has the speed of them all together.

Old and new ran in turn, three times each, on one 32-core virtual machine that ran nothing else. The metering job had 100,000 meters with imported history at 75,000 events/s, and went from 5 workers to 8 and back.
The runs were shortened, and every answer was right. The figures are in the order of the runs.

    ./tidewater bench grow-shrink-kill --import --steady 20s --window 15s --tail 5s --control 0s

| | `6bfbb9f` | `1f110fd` |
| --- | --- | --- |
| p99 added by the worse rescale, ms | 19, 33, 32 | 33, 33, 35 |
| steady p99, ms | 42, 39, 39 | 42, 38, 89 |
| longest wait after a kill, ms | 474, 453, 468 | 626, 501, 750 |
| longest wait in the first seconds, from a cold cache, ms | 927, 527, 552 | 2,826, 2,746, 3,422 |

The host held the machine's processors back in the first and the last new run, for 105 and 235 processor-seconds. The old runs lost 35 at most.

    ./tidewater bench quarter-hour --import --steady 12s --window 12s --tail 4s --control 0s --bill 1000

| | `6bfbb9f` | `3ef61fa` |
| --- | --- | --- |
| p99 added by the worse rescale, ms | 33, 22, 30 | 60, 36, 26 |
| steady p99, ms | 39, 39, 39 | 42, 40, 41 |
| longest wait in the first seconds, from a cold cache, ms | 475, 866, 369 | 3,664, 3,742, 3,209 |

A start from a cold cache was five to seven times slower. There every event waits for state, and [each wait looked for monitors](../bugs/bug-K18-parked-inside-synchronized.md), for 24 µs. With that down to 2 µs, the same command gave:

| | `6bfbb9f` | `cda0e40` |
| --- | --- | --- |
| p99 added by the worse rescale, ms | 39, 34, 33 | 47, 31, 29 |
| steady p99, ms | 42, 42, 41 | 42, 43, 42 |
| longest wait in the first seconds, from a cold cache, ms | 587, 542, 466 | 820, 780, 848 |

**A rescale still keeps its 500 ms on this load, and a start from a cold cache takes about half as long again.** The kill was not measured again after that change.

## The fixes after `9d58f61`
The same machine and load, with `--steady 12s --window 12s --tail 4s` on `grow-shrink-kill`. Every answer was right.

| | `9d58f61` | `524a827` |
| --- | --- | --- |
| p99 added by the worse rescale, ms | 25, 34, 29 | 9, 28, 19 |
| steady p99, ms | 40, 50, 43 | 51, 45, 59 |
| longest wait after a kill, ms | 464, 489, 575 | 962, 847, 872 |
| longest wait in the first seconds, from a cold cache, ms | 779, 673, 907 | 872, 979, 1,753 |
| workers' cores while steady | 3.2, 3.7, 3.1 | 5.5, 5.4, 5.5 |
| workers' cores in the grow | 3.8, 3.4, 3.3 | 4.4, 4.0, 4.5 |

The host held the processors back for 92 processor-seconds in the last new run, and for 14 at most in the others.

**A rescale still keeps its 500 ms. A failover takes about 0.4 s longer, and the workers use more processor time**: about a quarter more in a move, and two thirds more in the 12 s that follow the start.
We have traced neither. The failover now [asks every output partition](../bugs/bug-K12-lost-journal-tail.md) what it has, which by itself took 0.5 to 1.0 s with 320 partitions on a crowded machine.

A second comparison, of `9d58f61` with `8f8842b8`, showed that the extra processor time was chance. While steady the old workers used 4.7, 5.2 and 2.8 cores, and the new 5.1, 2.2 and 4.0; a profile shows their warm-up still running then.
In the grow they used 5.5, 4.0 and 3.8, against 6.0, 3.9 and 4.0. The longer failover is real: 454, 518 and 443 ms, against 1,041, 806 and 798. A rescale added 17 to 32 ms to p99 before, and 11 to 17 after.

## Billing runs
These read whole meters as they move, with skewed traffic, which is where [calls that no longer run ahead on old state](../bugs/bug-K42-hang-on-old-state.md) would show. Every answer was right.

    ./tidewater bench billing-run --import --traffic zipf --steady 10s --window 10s --tail 2s --control 0s --bill 500

| | `6bfbb9f` | `1e2fa92` |
| --- | --- | --- |
| p99 added by the worse rescale, ms | 37, 25, 60 | 39, 35, 30 |
| steady p99, ms | 43, 44, 41 | 42, 47, 46 |
| longest wait in the first seconds, from a cold cache, ms | 423, 465, 586 | 555, 626, 788 |

## A comparison that gave no figures
`grow-shrink-kill` was also tried with `6bfbb9f` and `e0c7340`. The host held the processors back for 840 to 2,060 processor-seconds in each run, and five of the six were ended at a limit of 160 s, among them all three of the new build.
The one that finished was of the old build, and added 613 ms. The next section repeats it with a later build.

## The last fixes
These compare `6bfbb9f` with builds that have all but the last few small fixes. Every answer was right.

    ./tidewater bench grow-shrink-kill --import --steady 8s --window 8s --tail 2s --control 0s --bill 200

| | `6bfbb9f` | `074ac4ce` |
| --- | --- | --- |
| p99 added by the worse rescale, ms | 32, 16, 16 | 24, 18, 21 |
| steady p99, ms | 39, 43, 43 | 42, 44, 43 |
| longest wait after a kill, ms | 467, 452, 427 | 713, 786, 780 |
| longest wait in the first seconds, from a cold cache, ms | 870, 505, 451 | 726, 792, 877 |

**A rescale keeps its 500 ms, and a failover takes about 0.3 s longer.**

    ./tidewater bench throughput --history 96 --drain 10s --hold 0s

| | `6bfbb9f` | `2c11d9d9` |
| --- | --- | --- |
| events a worker CPU-second, draining | 95,000, 180,000, 184,000 | 121,000, 152,000, 150,000 |

The host held the processors back for 375 processor-seconds in the first old run, and for 497 in the last new one. **By the medians, throughput has fallen by about a sixth.** These runs are short, and their JVMs are not fully warm.

    ./tidewater bench nexmark-q5 --steady 8s --window 8s --tail 2s --control 0s

| | `6bfbb9f` | `6c1bc1d2` |
| --- | --- | --- |
| p99 added by the worse rescale, ms | -23, 29, 37 | 53, 213, -23 |
| steady p99, ms | 429, 425, 477 | 612, 608, 702 |

An earlier comparison, with `2c11d9d9`, had a steady p99 of 419, 532 and 409 ms against 712, 616 and 665. Each run has only about 25 results.
**A rescale keeps its 500 ms, but the results of this job of several stages come about 0.2 s later.** The benchmark also wants a steady p99 under 500 ms, so it calls its promise broken in all six new runs, and in one of the six old ones. We have not traced which fix costs that.

## The fixes after `d85756c7`
These are shortened runs of `./tidewater bench moves`, three of each build in turn. Every answer was right.

| p99 added, ms | `d85756c7` | `32c3a76f2` |
| --- | --- | --- |
| with no move | 5.5, 11.3, 39.9 | 11.5, 6.8, 5.9 |
| by the grow | 21.2, 36.7, 30.3 | 25.6, 22.2, 22.8 |
| by the shrink | 15.1, 10.7, 14.5 | 15.8, 17.2, 35.8 |

**A rescale keeps its 500 ms.** The builds differ by less than the runs with no move do among themselves.

## Not measured
We have not measured the other NEXMark queries, a rescale during a backlog, two-core machines, 10 GB a worker, or what [reading each JSON value back](../bugs/bug-TK4-json-without-its-fields.md) costs a job that keeps its state in `JsonCodec`.
A load with many more misses in a move than these is the likeliest to miss the promise.

## d85756c7 against 05e6a81c5
Old and new ran in turn on 32 quiet cores, each time with a new seed. Every answer was right. The command differs from the one above, so the two tables cannot be compared.

    bench/plain-job/build "$PWD/plain-job.jar"
    ./tidewater bench moves --jar plain-job.jar --generator com.kestrel.metering.History --workers 5 --peak 8 --partitions 40 \
      --traffic zipf:0.5 --aged-days 0 --link 0 --steady 5s --control 8s --window 10s --tail 1s --bill 200 --set move-deadline=60s \
      --steps shrink,control,grow --warm-up 25s --cases public --meters 500000 --history 300 --rate 60000

| ms | d85756c7 | 05e6a81c5 |
| --- | --- | --- |
| added to p99 by a grow | 25, 17, 30 | 33, 51, 27 |
| by a shrink | 139, 58, 63 | 173, 95, 77 |
| steady p99 | 42, 41, 41 | 42, 41, 42 |

New owners carried their shares after 0.2 to 0.4 s, against 2.5 to 3.1. The third new run had 192 broker bytes an event and the others 160, which we did not trace.

## d85756c7 against fb10c154e
The method is the same, and every answer was right. The ranges overlap, so three runs neither show nor rule out a small cost.

| ms | d85756c7 | fb10c154e |
| --- | --- | --- |
| added to p99 by a grow | 30, 18, 23 | 32, 33, 19 |
| by a shrink | 84, 55, 58 | 69, 78, 63 |
| steady p99 | 42, 42, 40 | 42, 41, 42 |
