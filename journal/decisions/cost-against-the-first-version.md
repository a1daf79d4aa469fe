# Why the first version was cheaper, and what storing results once would gain

The first version, `60a91baa`, drains two thirds more events for its CPU than we do. We profiled both, and tried to win that back. **The targets of 3 µs in a backlog and 8 at a steady rate are still missed.**
All figures are from one worker with 200,000 meters and uneven traffic, on four crowded cores, without the compiler's threads. Results were counted and not checked.

## Where the difference is
The two ran one after the other, and today's build had more neighbours, so the last digit means little.

| draining, µs an event | first version | today | why |
| --- | --- | --- | --- |
| the engine's thread | 2.5 | 3.3 | The first job kept the open slot and last week's reading in its one value. Today's plain job reads three cells and writes two, and each call can be parked. Finding the key costs both about 0.6. |
| Kafka's threads | 0.7 | 1.0 | zstd costs more than the smaller writes save. It turns 265 bytes of journal and output into 63. |
| flushes and merges | 0.9 | 1.0 | There are two cells to write. |
| the collector | 0.1 | 0.6 | Probably its options, which [keep pauses short](collector.md) by promoting whatever outlives one collection. We did not test that. |
| **all** | **4.1** | **6.0** | |

No part is a mistake to mend. We pay for a job that nobody has tuned, for a quarter of the bytes, and for calm moves.

## What we tried
Four jobs of `b0acbce0` read one topic at the same time. Each cell has every stretch that was measured.

| µs an event | draining | at 15,000 events/s | kept |
| --- | --- | --- | --- |
| as it is | 6.6, 6.0, 7.0 | 19.0, 16.6 | |
| always inline our byte readers and writers, and the JDK's comparisons of arrays | 6.4, 6.7, 7.0 | 19.0, 16.6 | no: it gains nothing |
| the compiler's usual traps and inlining | 6.0, 5.9, 6.3 | 17.0, 14.6 | no |
| a journal without results | 6.4, 5.5, 5.8 | 17.2, 17.2 | no: see below |

The usual compiler gains about a tenth. But when the backlog gave way to steady traffic, it compiled for 7.5 µs an event against 2.1, and the mean latency of those 25 s was 353 ms against 76. A move is such a change too.

## Storing results once
A result lies in the journal and in its topic. `b0acbce0` with `-Dx=H` leaves the results' bytes out of the journal. It has no way to recover them, so it shows the most that any design could gain.

| bytes an event at 15,000 events/s | input | journal | outputs | all |
| --- | --- | --- | --- | --- |
| results in the journal | 56 | 71 | 31 | 158 |
| without them | 56 | 40 | 31 | 127 |

That is a fifth fewer bytes and about a tenth less CPU in a backlog, and still more than Flink's 103 bytes. We found no way to recover those results that keeps our promises, and built none.

| after a worker dies between a commit and its publishing | what it would weaken |
| --- | --- |
| Run the events again. | A job that reads a clock or calls a service would publish results that disagree with its state, or with those already published. |
| Derive an upsert from the journaled state. | It needs the job's code of that moment in the controller, and a job that says which output is a view of which state. |
| Publish first, in a Kafka transaction with the commit. | A dead worker's open transaction holds up every reader of its partitions. See [commits without transactions](commit-without-transactions.md). |

So results stay in the journal.

## The last bytes
**The benchmark had counted too many.** It gave 155 to 185 bytes at the steady rate, while the broker's files grew by 158. It samples sizes every 0.9 s, so the end of the backlog, at twenty times the rate, fell into the next stretch.
That stretch now begins after two seconds of steady traffic, and three runs agree within a byte. Most of the fall from the published 169 is this correction.

We also compressed 300 recorded commits of 92 KB again.

| zstd | size, % of the plain commit | ns a byte |
| --- | --- | --- |
| as it was: level 1 with a small table | 34.9 | 2.3 |
| level 3 | 35.5 | 3.7 |
| level -1 | 39.7 | 2.1 |
| matches of five bytes; of seven | 34.9; 35.4 | 2.3; 2.0 |
| **pieces of 16 KB**; of 32 KB | 33.4; 33.2 | 2.6; 2.3 |

A commit has binary cells and then JSON, and pieces give each its own codes. We took the smaller piece, since most commits are smaller than these. The pieces are blocks of one frame, so readers see nothing new.
