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

[docs/benchmarks.md](../docs/benchmarks.md#a-job-that-nobody-tuned) has the full run of the result.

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

## Wrong guesses
- That the spikes were the old owners' or the network's. They were mostly the new owner's.
- That a key has stopped walking if it has not moved in its page. One that deletes what it reads never moves, and misses rose from 25 to 500 a second until `600d8ad0`.
- That a working set should be saved as soon as it is stale. That is in the middle of a quarter hour's burst, and of any move.

## What is left
- **A G1 cycle comes every three minutes and takes about 6 s of processor time.** A billing run leaves half a core free, so when the two meet, events fall seconds behind, with or without a move.
  Old regions mix pages that live for hours with journal sections that live for 13 s, so nearly every region must be copied. Keeping the sections in large arrays of their own, and a small key's pages
  in one array, should remove most of that work. Neither is built.
- **A bill is mostly the job's own objects**, made on the one thread that runs calls. At 750 bills a second that thread is 60% busy before a move begins, and more on a slow machine.
- The killed process's 1.0 to 1.4 s, which is a third of the aim for a failover.
