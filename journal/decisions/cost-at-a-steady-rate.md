# Why an event costs three times as much at a steady rate

An event cost a worker about 6 µs in a backlog, and about 20 at a steady 15,000 a second. We aimed at 3 and 8 µs, and **missed both**.
From `45f636bb` to `6c569647`, the medians of three runs at the steady rate went from 20.9 to 18.3 µs, and from 24.1 to 19.6 with the plain job. In a backlog they went from 7.4 to 6.8, and from 12.0 to 9.3.

## The account
This is one worker of `45f636bb` on two cores of a busy machine, in the second half minute of steady traffic, with 200,000 meters and the bundled job.
Each thread's time is the scheduler's, and was divided by its shares in a profile.

| thread | work | µs an event |
| --- | --- | --- |
| engine | calls, with their writes and outputs | 2.9 |
| | waiting for the keys' memory, which is already fetched 16 keys at a time | 0.6 |
| | sealing and encoding commits | 1.2 |
| | taking Kafka's answers | 1.3 |
| | ticks and heartbeats | 1.2 |
| | sleeping, and waking the Kafka thread | 1.1 |
| | the rest | 1.0 |
| Kafka | zstd | 1.8 |
| | reading and writing sockets | 1.2 |
| | the selector, and waking the engine | 1.2 |
| | making requests and parsing answers | 2.4 |
| others | flushes and merges | 1.6 |
| | the collector | 0.6 |
| | the pause meter, checkups and the network | 1.0 |
| | the compiler; it was 3.3 in the first half minute | 2.4 |
| **all** | | **21.5** |

About 10 µs do not depend on the number of events. That is nearly 4 ms for each commit, spread over hundreds of methods, few of which take even 0.1 µs an event.
They run 4 to 160 times a second, so the JVM takes minutes to optimize them. We believe that they also leave the processor's caches between commits, but these machines have no counters to show it.

## What each change gains
The host's noise is larger than any of these changes. So three or four builds ran at once on the same four cores, as separate jobs that read one topic. Results were counted and not checked.
Each figure is from one such run, over two or three stretches of 25 to 30 s, without the compiler. Builds that should not differ were up to 0.7 µs apart.

| change | by itself, µs an event | kept |
| --- | --- | --- |
| Loops in place of streams where a commit advances checkpoints and receipts; a fetch's columns are sized once | 0.9 to 1.3 less of 21 | yes |
| `JsonCodec` does not parse a flat record's output again | the plain job's engine thread: 1.0 to 1.2 less, and 1 KB less allocated | yes |
| zstd has a table of 8 KB and matches of six bytes for batches of up to 128 KB | the Kafka thread, together with the first row's 0.3: 0.5 less. The journal's bytes stayed at 70. | yes |
| The same loops in ticks | not timed apart | yes |
| An idle loop does the Kafka thread's work (`f0ef9cc9`) | 0.4 to 0.6 less of 20 | no |
| The whole engine is compiled at a tenth of the usual counts | the engine's thread: 1.2 less at first, and 0.5 after two minutes | no |
| The same for only the packages that commit and read input | 0.6 to 1.3 less, but that JVM was also 0.5 quicker in a backlog, where the option should not matter | no |
| The compiler's usual traps; its usual inlining; both | up to 1.2; 0.4; 1.7 less of 16 | no |
| Huge pages for `malloc`; no customized method handles | nothing that showed | no |

The compiler's options stay because they [protect moves](cold-workers.md), and we did not measure a move without them. Only metering data was tried with the small zstd table.
Level -1 was quicker too, but made outputs 40% larger.

## The wrong guess: hand-offs
We expected the crossings between the engine and the Kafka thread to cost 2 µs. In `f0ef9cc9` an idle loop sleeps in Kafka's selector, and gives the work back when it is busy,
or when a dial or a large write is due. The process woke 504 times a second instead of 786, and saved 3% of its CPU. The same cold code still ran, now on the engine's thread, whose time rose from 9 to 15 µs.
That does not pay for a second owner of the client.

Writing a commit's bytes once and flushing from pages were again not built. The copies are about 0.2 µs in the profile, and all of a flush is 0.8.

## Moves and failovers
No kept change alters when the engine acts. [The small run of flat keys](flat-keys.md#in-a-move-and-a-failover) was made three times with each build, slightly shortened, with the default heap and bills, on eight cores.
Our limit of 105 s ended three of the six before their verdict. In the others every answer was right. `45f636bb` added 114 ms to p99 and waited 677 ms after the kill.
`6c569647` added 97 and 74 ms, and waited 588 and 528 ms. That build also has changes to moves, so this shows only that nothing got worse.

## What is left
The fixed cost is for each worker and each commit. So the large remedies are fewer, busier workers, and a longer `commit-interval` where latency allows.
Of the code, Kafka's `NetworkClient` with its metrics, and our reflective encoding of records, are the largest parts that could be replaced. We estimate 1 and 0.4 µs.

With 32 slots of history, a cached key was counted at 750 bytes in the bundled job and 1,020 in the plain one. Nothing here changed that.
