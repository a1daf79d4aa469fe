# Flat keys: a small key's pages in one array

## The problem
On separate machines, with 200,000 meters on a two-core worker, young collections paused for 25 to 55 ms. G1's refinement threads took 13 to 26% of an old owner's CPU in a move.
A class histogram showed why: a meter was 14 objects, with about 27 references among them. Each quarter hour every meter rewrote two pages and loaded others. Those arrays
were promoted, their old copies were left for a mixed collection, and each object that such a collection moved dirtied cards for refinement.

## How it was measured
One worker with a 2 GB heap on two cores of a busy machine, with 200,000 meters of 144 slots in three stretches: the last day, a week ago and a month ago. Traffic is uniform, and the driver
moves the meters' clock on by a quarter hour between phases. It counts results without checking them, and sums each thread's CPU time. Each row is one run.
"Collector" is G1's pauses, marking and refinement together.

| | collector, µs an event: a quarter hour begins in a backlog (twice) | the same at 15,000/s | mean and longest pause then, ms | objects a key |
| --- | --- | --- | --- | --- |
| before | 2.4, 2.4 | 6.7 | 14.0; 28 | 14 |
| `MaxTenuringThreshold=0` | 2.4, 1.8 | 6.2 | 9.3; 25, and 467 in the backlog | 14 |
| cards of 128 bytes, and mixed collections only of regions that are half dead | 2.4, 1.5 | 7.4 | 15.6; 40 | 14 |
| the compiler's usual traps | 3.3, 3.1 | 9.1 | 9.1; not recorded | 14 |
| **flat keys** | 0.8, 0.8 | 2.0 | 4.6; 15 | 3 |

No option helped by more than the runs vary, so none was changed.

## Options
| option | |
| --- | --- |
| Pages as views into slabs, with no object for a key | Not built. It needs an allocator with its own compaction, and every reader of a page would have to cope with its moving while a call is parked. |
| One array a key, unpacked for every event | Not built. We estimated 0.8 µs more for each event, and a card mark. |
| **One array a key, in which the usual event reads and writes; anything else opens the key** | Chosen. All code that handles pages is as it was, and flattening is to it the same as eviction. |

A flat key knows where its last three cells lie, or that they are absent. A meter is opened about once a quarter hour, and is flattened at the end of that step, so its page objects die young.
It is written back over the array that it had, which leaves no garbage in the old generation and dirties no card but the key's own.

Keys of over 4 KiB or 24 pages stay open, since opening copies the whole key. So do all keys while the cache is under a sixteenth full. A key of over 2 KiB that needs a larger array first gives up the pages that it has walked past.

## In a move and a failover
One run of each build, with the later changes to flushes, loads and the collector's options too. All processes shared four cores of a busy machine, and every answer was right.

    ./tidewater bench grow-shrink-kill --meters 60000 --history 700 --import --rate 8000 --workers 1 --peak 2 --partitions 4 \
        --warm-up 15s --steady 10s --window 10s --tail 2s --control 0s --bill 500 --seed 7 --worker-heap 1g

| | before | after |
| --- | --- | --- |
| the worst second's p99 in the shrink, ms | 152 | 141 |
| the longest wait after the kill, ms | 1,335 | 1,405 |

Both runs were still over 13 s behind from their cold start when the steady stretch began, and had not caught up by the grow. So they say nothing about a grow, and both reported the promise as broken.

## What it does not do
We aimed at 1 KB a key. A flat key's overhead is about 350 bytes, where it was about 600, but a cache that has room still keeps what it has read. These meters took 2.6 KB each, which is their whole history.
