# Moves and failovers of the plain job, on two cores

## The problem
With 10 GB a worker, the plain metering job added 1 to 5 s in a move at its hardest moments, and a failover took 21 to 46 s. We did not know why.

So each machine logged, every second, the processor time of each kind of thread, how long the engine's thread was runnable but not running
(`/proc/PID/task/TID/schedstat`), and the slowest TCP round trip to its peers. We laid that beside the worker's own log of waits and a profile.
The network was not it: round trips stayed under 55 ms in the seconds that we looked at, but for one of 126. In every long wait, **the engine's thread had no time left**.
It ran for 55 to 75% of each second, waited for a core for 20 to 30%, and was stopped by the collector for the rest. It had never looked full, since we had counted only the first of those.

## What we tried
One cluster, with one imported history. Each column is one short run with six or ten quarter hours of ageing and a profiler running, and has the changes of those before it.
The figures are the worst p99 of the progress lines in ms, not the added p99. The steady p99 was 110 to 200 ms, since these machines were slower than those of earlier runs.

| | before | one pass, bulk copies | packed keys | lighter loop, slow start |
| --- | --- | --- | --- | --- |
| commit | `39cda15` | `5adf12e6` | `987ff881` | `600d8ad0` |
| a quarter hour in a grow / shrink | 931 / 2,820 | 1,627 / 2,240 | 816 / 2,316 | 330 / 740 |
| a billing run | 1,965 | 2,224 | 281 | 434 |
| a billing run in a grow / shrink | not run | 3,291 / over 5,000 | 3,461 / over 5,000 | 928 / over 5,000 |
| a kill, with one spare taking all | not run | far behind after 20 s | far behind after 20 s | not run |

**Packed keys.** A new owner cut each key of the old owner's working set into pages as it came, which was about 25 objects and 10 µs on the loop. It now keeps the key's bytes as they came until an event wants them.
The old owner leaves out the pages that a key has walked past. A cache that was full used to refuse the working set altogether, and every cache is full after a while.

**Whole histories.** A bill's 3,360 entries were decoded and encoded again by the reader, and once more on the loop. Stretches are now copied as they lie, and the reader cuts the answer so that the loop can take
most pages untouched. In a small benchmark on one loaded machine, reading fell from 290 to 130 µs a bill, and the job's own pass from 320 to 150, most of that from a `ByteBuffer` that `Codecs.LONG` made for each key.
On the cluster a bill costs about 0.7 ms in all, down from 1.1. The aim was 0.5.

**Pacing.** The rate that ends a move by its deadline held from the first second, when both sides are busiest. It now starts after a twelfth of the deadline, and counts what is left.
Our first version also let a new owner's queue slow the working set down. That made a shrink in a billing run worse, since each key that comes in bulk spares a miss that costs five times as much.

**Failover.** A lookup in the saved working set read a dozen blocks. One pass over those files now fills the cache, at about a twentieth of the cost for each key. That was not enough.
One spare needed 2 s to fetch 130 MB and 2.5 s for the pass, after 1.3 s in which the killed process had not yet closed its connections. So the survivors now share the work, and the spare joins afterwards
in an ordinary move. The price is that most of that state moves twice, and that the survivors' own keys feel the failover too.

**The collector.** G1's mixed collections took 40 to 80 ms each, thirty in a row. Smaller regions and more collections cut them to about 20 ms, for the same work in all.
We also let it leave 15% of the heap uncollected (`a8c3c0a2`). Cycles then came twice as often, so we took that back.

**Calls that run ahead.** A worker that had fallen behind held 256 MB for them, which the collector copied, so that it fell further behind. They now get 16 MiB (`dec505f`).
Before that, a longer run at `2724629d` had worst lines of 1.2 s at a quarter hour and over 4 s in a billing run. After it, they were still 1.7 and 2.3 s, and a kill took about 5 s.
We stopped both runs before their answers were all checked. Raising the engine's thread above the others, and lowering the readers, showed no gain.

## What the spikes had in common
A second cluster had faster machines, and so only a few spikes. With the collector's log laid beside the rest, **the two large ones were G1 marking cycles that began as a move's working set came in**,
on machines whose idle time the transfer had already used up. That was no chance. G1 starts marking when the old generation crosses a threshold, a working set is 100 MB in two seconds,
and G1's forecast lowers the threshold when promotion is fast. Cycles began at 650 MB of a 2 GB heap that held 540 MB of live objects.

So we left the cycles as they were and moved them: [the threshold is fixed, and a worker collects when it is calm](collector.md#marking-when-there-is-time). The transfer
[leaves the engine's thread a reserve](pacing.md#a-reserve-of-processor-time), and merges and prefetches wait while a move's first seconds need the time.

The figures are the worst second's p99 in ms, for a grow / a shrink. All runs are on that one cluster, with one imported history.

| build | ageing | a quarter hour | a billing run | |
| --- | --- | --- | --- | --- |
| before, `40240f7`, with a profiler | 8 | 174 / 556 | 276 / 781 | |
| early marking and the reserve | 8 | 131 / 152; 123 / 145 | **1,750** / 888; **2,611** / 194 | A slow source was [taken for dead](pacing.md#a-reserve-of-processor-time). |
| overdue answers, `f1c9d80` | 20 | 261 / 300; 829 / not run | 446 / 869 | In the first round's worst seconds the workers showed no such waits. The load generator was using 90% of its two cores. |
| the same with six cores for the load generator, `637ca33` | 20 | 140 / 125; 300 / 191; 187 / 162 | 282 / 443; 220 / 268; 244 / 216 | [The full run.](../runs/earlier-benchmarks.md#a-job-that-nobody-tuned) |

The middle two were stopped before their answers were all checked. The second also had `-XX:G1MixedGCLiveThresholdPercent=65`, which showed no gain. The first two rows had the small load generator too.

## Wrong guesses
- That the spikes were the old owners' or the network's. They were mostly the new owner's.
- That a key has stopped walking if it has not moved in its page. One that deletes what it reads never moves, and misses rose from 25 to 500 a second until `600d8ad0`.
- That a working set should be saved as soon as it is stale. That is in the middle of a quarter hour's burst, and of any move.
- That the cure for the collector was fewer objects, by keeping a key's pages in one array. It would still save time, but when a cycle comes mattered more than what it costs.

## What is left
- **A bill is mostly the job's own objects**, made on the one thread that runs calls. It costs about 0.85 ms in all, where the aim was 0.5. At 750 bills a second that thread is over half busy before a move begins,
  so a machine that is much slower, or whose cores are stolen, falls behind in one. `-XX:PerMethodTrapLimit=0` [may cost a quarter of that thread](../runs/nexmark.md#a-jvm-option-makes-every-lambda-a-native-call); we have not tried a move without it.
- **Mixed collections** take up to a quarter of a core in a move, with the refinement that they cause. A cache of 200,000 keys is 3 million objects.
- **A new owner's first second** adds about 150 ms in a billing run, while its compiler is still at work.
- When a source really does stop answering, misses can stand for 3 s before the store takes over.
- The killed process's 1.0 to 1.4 s, which is a third of the aim for a failover.
