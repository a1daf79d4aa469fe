# The JVM's collector

## The problem
A worker on a small machine keeps 512 MB of pages in a 2 GB heap, and replaces many of them in a move. We had compared
collectors only with cores to spare and a cache that was nearly empty ([cost-of-a-commit.md](cost-of-a-commit.md)).

## A full cache that never stops turning over
One worker, confined by `taskset` from its start: `bench everyday --workers 1 --peak 1 --meters 500000 --history 96
--rate 15000 --worker-heap 2g`, shortened. The state does not fit the cache, so misses never end. Each variant is only a few
`--worker-jvm-option`s. These are single runs on a shared machine, good for finding the way; every answer was right.
Pauses are whole safepoints, and the figures cover 25 s of steady traffic and the 20 s that follow.

| cores | collector | longest pause, ms | collector's CPU, ms a second | a typical second's p99, ms | resident, MB | loading history, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | G1, 10 ms goal | 43 | 130 | 58 | 2,220 | 55 |
| 1 | G1, tenuring at 1, young from 2% | 31 | 95 | 42 | 2,230 | 66 |
| 1 | the same without compact headers | 25 | 110 to 120 | 45 | 2,230 | 76 |
| 1 | G1, tenuring at 0, no concurrent refinement | 137 | 50 to 110 | 42 | 2,240 | 64 |
| 1 | ZGC | 13 | 115 to 160 | 29 | 2,410 | 70 |
| 1 | ZGC, tenuring at 1 | 27 | 75 to 165 | 32 | 2,450 | 84 |
| 1 | generational Shenandoah | 9 | 205 to 360 | 23 | 2,390 | 95 |
| 1 | Serial, 48 MB young | 22, and **868** while loading | 35 to 50 | 29 | 2,180 | 47 |
| 2 | G1, 10 ms goal | **108** | 95 to 195 | 47 | 2,250 | 33 |
| 2 | ZGC | 1 | 90 to 235 | 28 | 2,400 | 39 |
| 2 | Parallel, 96 MB young | 54, and **485** while loading | 50 to 70 | 41 | 1,370 | 34 |

Shenandoah on two cores, in a later and noisier series, took 290 to 390 ms a second.

- **Serial and Parallel** are the cheapest, until the old generation fills. A cache that turns over always fills it.
- **Shenandoah** has the best typical second, and takes a fifth to a third of a core for it.
- **G1's** long pauses had three causes, each with a flag. Pages were copied up to fifteen times before promotion. A mixed
  collection took an eighth of all old candidates whatever the goal (the 108 and 137 ms); now it takes a 64th. And a calm
  spare's young generation grew to 400 MB, which a move then filled with pages (46 ms); now it stays within 40 to 80 MB.
  Regions of 4 MB instead of 1 saved another sixth of its CPU in one pair of runs.

## In a rescale
One worker to two and back, 80,000 meters of 768 slots at 20,000 events/s, two cores each, alternately:

| | added p99, ms | steady p99, ms | steady worker cores | longest pause, ms | allocation stalls in the run |
| --- | --- | --- | --- | --- | --- |
| **G1, tuned** | 37, 29 | 38, 36 | 0.29, 0.22 | 35, 27 | |
| ZGC | 27, 38 | 34, 35 | 0.34, 0.29 | 9, 4 | 2 of up to 135 ms; 19 of up to 21 ms |

ZGC times its cycles by the recent rate of allocation, and a move multiplies that rate within a second. Starting earlier
(`SoftMaxHeapSize=1400m`, `ZAllocationSpikeTolerance=4`) took 32 to 39% of a single core with a full cache, and saturated
it; tuned G1 took 12 to 23% beside it. ZGC's heap also gets no huge pages unless the kernel allows them for shared memory.

## Chosen
**G1, tuned, with compact headers, on any number of cores.** [Its young generation and refinement changed later](the-jvms-share.md). We had expected ZGC to win. It has the better calm second, but
no better rescale, for a quarter more CPU and 100 to 200 MB that a small machine needs as page cache; and it fails by
stalling just when a move begins. With cores and memory to spare it is a fair choice:
`TIDEWATER_WORKER_OPTS="-XX:+UseZGC -XX:MaxTenuringThreshold=14"`.

**A wrong guess:** that the collector caused the spikes of 0.3 to 1 s on 2-core machines. No G1 pause here came near that.
These runs had all the page cache that they wanted, though, so they cannot rule out a pause that waits for the disk.

**What would help more than any flag.** With constant misses a worker allocated 160 MB/s, or 10 KB an event. The largest
part, 20 MB/s, was a new array for each disk read. And each cached page is two or more objects, to be copied once and marked in
every cycle; pages kept in large slabs would cost the collector almost nothing.

## Marking when there is time
With the plain job, [the worst seconds of a move were G1's marking](two-cores-in-a-move.md#what-the-spikes-had-in-common), which the move itself had set off.

| option | |
| --- | --- |
| Run the marking thread as `SCHED_IDLE` | Not built. A process without privileges cannot undo it, so on a machine that stays full, marking would never end. |
| Fewer objects | [Built later](flat-keys.md). A shorter cycle would still come at the worst time. |
| **A fixed threshold, and cycles that the worker asks for** | Chosen. G1's own threshold is 60% of the heap, and was 70% at first. `EarlyCollections` asks for a cycle once a fifth of the free heap has filled and the engine's thread has been mostly idle for three seconds. |

A worker that is never calm gets only the fixed threshold, which at 70% left 600 MB for a cycle to finish in. We tried that with one worker confined to one core, 600,000 meters that do not fit its cache, and no idle time for five minutes.
Cycles took up to 11.5 s, the heap reached 1,761 MB of 2,048, and there was no full collection. There was none in the runs on separate machines that we counted, either.

## A backlog of cold keys
Later, workers on separate machines did have full collections, while they caught up with a backlog of misses. One took 1.24 s, and its worker was fenced as silent. Only 720 MB were live, but the heap stood at 1,870 MB all through the mixed collections.
Once the pause goal is out of reach, a mixed collection takes its minimum, which was a 256th of the candidates or about 6 MB. Such a worker promotes more than that each time, and no marking can start until the phase ends.

We ran 200,000 meters against a cache that holds half of them, with a heap of 1 GB, on two cores that the broker and the sender shared. Quarter hours kept beginning in a backlog. Rows ran side by side in pairs, once each, and results were only counted.

| cache | mixed collections a phase, at most; threshold | heap in the backlog, MB | mixed pauses: p90; p99, ms |
| --- | --- | --- | --- |
| [flat keys](flat-keys.md) | 256; 70% | 600 to 750 | 25; 49 |
| flat keys | 32; 70% | 510 to 745 | 33; 67 |
| pages as objects | 256; 70% | 590 to 745 | 32; 54 |
| **flat keys** | **32; 60%** | 490 to 640 | 27; 40 |

None of these had a full collection, so they show the margin and do not reproduce the failure. The last row ran half as many marking cycles again. Its events cost 54 and 31 µs in two phases, beside 55 and 39 for the row above it.
