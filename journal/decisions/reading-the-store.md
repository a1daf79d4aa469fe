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
