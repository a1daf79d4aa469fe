# Warming up on real input

## The problem
A spare [warmed up](cold-workers.md) on made-up events that the job's author had to write, with `warmingUpOn`. No guide mentioned it, and the
first job from outside did not have it. Its spares ran a stand-in job, and called themselves warm.

## What we built
A spare reads the newest input and plays it through a second copy of the job, in the same throwaway cluster as before.

- **Only committed records are sampled.** We first meant to take the end of each topic. But a record that hangs a worker, or runs it out of memory, is among
  the newest just when the spares are needed. The price is that a worker must join before it can ask the controller for the offsets. So one that is given
  ranges at once has had only the stand-in.
- **The stand-in stays, as one more stage.** Seconds of input against empty state never show the engine a long map or a parked call.
- **Event time is the feed's own.** A sample is played many times, so its own times would be late from the second time on.
- **It samples again each minute.** In the benchmark a spare's first sample is of history being loaded, which is nothing like the live traffic.
- **The job is built twice.** The old warm-up ran the very functions that the engine did, from another thread.

Code that follows a successful `context.call` is not warmed, since we cannot invent an answer. Nor is code that needs much history.

## Figures
`bench grow-shrink-kill` with 10,000 meters of 768 slots at 8,000 events/s, 2 → 3 → 2 workers and then a kill, with every answer right. The machine's load was
between 60 and 210 on 32 cores, so trust the counts and not the latencies. Counts are for the spare's first 10 s with ranges, and each run has one figure in each list.

| warm-up | grow: methods optimized | grow: engine's CPU, ms | kill: methods optimized | kill: engine's CPU, ms | grow: added p99, ms | kill: longest wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| none | 599 | 2,363 | 562 | 2,149 | 739 | 2.4 |
| the new stand-in alone | 135, 145 | 1,356, 1,000 | 156, 160 | 1,065, 1,177 | 391, 188 | 1.5, 0.8 |
| hand-written samples | 98, 259 | 1,165, 1,199 | 139, 287 | 1,709, 1,577 | 49, 52 | 0.6, 1.1 |
| **real input** | 65, 78, 138 | 929, 1,053, 933 | 119, 173, 98 | 1,350, 1,192, 1,108 | 97, 45, 203 | 2.3, 0.9, 0.8 |

By the counts, real input does at least as well as the hand-written samples, so those are gone. The latencies do not show that: the hand-written
samples' were lower in most runs. They want measuring again on a quiet machine. Most of the gain over no warm-up comes from warming the engine, not the job.

One more run, of the finished code and at a load of 50 to 70, optimized 89 and 108 methods, added 11 ms in the grow, and waited 0.4 s after the kill.

## What went wrong
- On a starved machine the drill's controller refused the first rescale, since it was still creating the job, and the drill then did nothing. It now asks again.
- A starved drill also had a quiet compiler before any window had closed. It must now play some thousands of records first.
- One `chaos --job shop` run (seed 784039, at a load of 130, before those two were mended) gave no wrong answer, but took longer than its 120 s to catch up after
  the storm. We have not shown whether the machine or the warm-ups were to blame. They then ran at normal priority, and now run at a low one.

## JDK 25's ahead-of-time cache
We recorded a cache with method profiles (JEP 483 and 515) from a worker that lived through a grow and a shrink of this very benchmark. It was 64 MB. We then ran with it, and
without our options that stop the compiler from betting, inline less and compile Kafka's code early. One run each:

| | grow; kill: methods optimized | thrown away | optimizing compiler, s | grow: added p99, ms | kill: longest wait, s |
| --- | --- | --- | --- | --- | --- |
| our options and the warm-up (three runs) | 65 to 138; 98 to 173 | 4 or 5; 4 or 5 | 0.4 to 1.4; 1.2 to 1.9 | 45 to 203 | 0.8 to 2.3 |
| the cache, and no warm-up | 417; 347 | 13; 18 | 5.2; 4.4 | 354 | 4.9 |
| the cache and the warm-up | 39; 76 | 12; 42 | 0.5; 1.6 | 4 | 2.7 |

The cache does not replace the warm-up, since it holds no compiled code. With the warm-up it gave the best grow that we saw. But its spares took 100 s or more to
get warm, where ours took 54 to 82, and a kill threw away eight times as many methods. It also needs a training run for each job and JDK. We keep our options.
