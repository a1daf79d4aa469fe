# Reading the store as an object store

## The problem
Against an S3 that answers in 30 to 80 ms, a kill during a billing run made events wait 12.6 s (2.9 GB in four layers, 200 bills a second). A miss visited its layers one after another, each for an index
and then a block. Downloads came in pieces of 256 KiB, which held a worker to 57 MB/s. The targets were 1.5 s and 500 MB/s.

## What was built
- A load asks for all its layers of entries at once. A file's root repeats its indexes, so a layer costs one request and not two.
- A read that takes a quarter longer than nineteen in twenty do is made a second time, for at most a tenth more requests.
- Pieces from the store grow with the rate, to 4 MiB, and the next file begins while one ends.
- After a 503 or 429, requests that no event waits for are spaced out. Names have a hash ahead of their numbers. Large uploads go in four parts at once.

The second and the last were tested only against stubs, since our slow S3 has no long tail and no limits for each prefix. No gain was measured for them.

## Runs
One worker with 40,000 meters, 1.9 GB in about ten layers, 10,000 events and 133 bills a second, is killed with its disk. Kafka, the load, the S3 server and the workers shared four cores of a busy machine.
The state is smaller and deeper than in the first measurement, and the old build was not run on it. Every answer was right. The changes add up, and other work on the engine came between the rows.

| | worst second's p99, s | until all is local, s | small reads |
| --- | --- | --- | --- |
| the above, while a copy still stood aside for late events | 8.1 | 34 | 18,900 |
| with [pacing](pacing.md) that hurries for awaited state | 2.5, 3.0, 2.9 | 17, 15, 12 | 7,800, 6,500, 5,100 |
| the copy gets at least 512 KiB for each miss at the store | 3.3, 3.9 | 10, 13 | 2,900, 4,200 |
| layers of up to 16 MB come unpaced; but tests and another cluster were using the same cores | 12.8, 12.6 | 42, 35 | 3,200, 3,400 |

**The target of 1.5 s is missed.** The last row says nothing about its change (`79a27f8d`), so the limit went back to 4 MB; and the one before shows fewer requests but no shorter wait. Once misses had ended, the download's best seconds had 440 to 560 MB/s.

The wrong guess was that round trips were the whole problem. Once they overlap, the processor is the limit: a small read costs about 1 ms of it in a client that is still being compiled, and a megabyte of download 1.5 ms.
A bill needs nine reads. The first second goes on the journal and the working set, and the bills that have queued by then take as long again. The next things to try are a cheaper client for ranged reads, and a longer warm-up of this one.

## A cheaper read, and its priority
**Small reads now bypass the SDK's pipeline.** Each object's request is presigned once a minute, and sent by the SDK's HTTP client with any range. After any failure the usual client reads for 2 s, so retries and messages are as they were.
A new JVM read 8 KiB at a time on 100 threads. These are its milliseconds of processor time for each read, with the compiler's, in one run each:

| | the first 300 | the next 2,000 | 2,000 more |
| --- | ---: | ---: | ---: |
| the SDK's client | 18.2 | 5.1 | 2.6 |
| presigned | 4.5 | 1.6 | 1.1 |

`bench upkeep --steps kill,kill --meters 30000 --aged-days 2 --rate 7500` then had longest waits of 14.3 and 12.9 s, against 18.6 and 14.3 s without it. Those kills came within a minute of the first live event,
so probably before any working set of that traffic was saved. Nearly every event missed, the S3 server and the load took half the cores, and the worker ended up waiting for the whole copy.

**A quarter of the threads that read for events now have normal priority.** All had a low one, so that they could not starve the loop, but on full cores they then got 4% of their runnable time.
Their requests follow their priority. Before, a large read had the priority of whichever thread had happened to start the pool's thread. This change was not measured by itself.

With both, at 10 GB the longest wait is 6.9 s, so **the target is still missed**. The new owner's log gives the parts:

| s after its epochs began | |
| --- | --- |
| 0 to 1 | it waits for state with no miss yet, presumably for the journal, and copies nothing |
| 1 to 3 | misses wait for the working set, which comes at only 4 MiB/s |
| 3 to 20 | it does about as many events as arrive, with an engine thread that is never idle and gets 45% of a core |

Bills then make only 300 reads a second. So the next thing to try is not a cheaper read, but an earlier and faster copy of the working set.
