# Overlapping a range's flushes

## The problem
`LEDGER` seeds 5581589, 7779150 and 10611728 gave right answers, but took 70, 62 and 89 s to catch up, where a minute is allowed. Each has 2 KB of cache,
a flood, and one range that flushed back to back. We had taken that for the most that its memory allows, and had given such seeds
[a second minute](../runs/changed-tests.md#the-second-minute). A log of the cache at every step showed three things.

- **Many flushes were nearly empty.** A flush takes only commits that count. The event that filled the cache was usually still in the draft, so one flush took
  the little that came before it, and that event waited for a second. A range of any size has this problem: what it writes during one flush waits for two.
- **A range stood still with room to spare.** The cache was swept only at the end of a step. So pages that had just been freed still held the range back,
  and then nothing woke it until the next commit or tick.
- **A write with no read costs a page of its own**, 114 bytes here. One event that fills 40 cells takes all the memory that is allowed. We left that as it is.

## The change
While processing waits for flushes, a range starts one for its newer commits without waiting for the last, and the cache is swept before ranges are held back.
A range's flushes join its lineage in order. One that fails keeps its place and is written again.

No limit on memory has changed. A worker still runs two flushes at a time, and a range gets the second only if no other range can use it. With
[4 KiB or less to flush](../runs/late-under-a-rush.md#tiny-flushes-that-took-turns), a range may have four. So a worker with several busy ranges gains only from the sweep.

These are simulated seconds, with the engine of `35174bb`. The 200 seeds are the first from 30,000,000 on that have a flood, one partition and under 2.4 KB of cache, which is one seed in 7,000.
`WriteBacklogTest` writes 40 MB through a cache of 100 KB, and the most memory that its worker reported was the same in all three rows.

| | mean of 200 seeds | slowest | over a minute | `WriteBacklogTest` |
| --- | ---: | ---: | ---: | ---: |
| before | 19.9 | 71.0 | 5 | 14.5 |
| overlapping flushes | 17.2 | 62.8 | 1 | 11.7 |
| **and the earlier sweep** | 16.3 | 60.4 | 1 | 10.4 |

Last, writes that hold processing back are committed at once, and not at the usual cadence. On a later build that took the mean of the 28 slowest known seeds from 40 to 37 s,
and 10611728 from 62.5 to 58.8 s.

The second minute is gone, so `ProgressChecker` allows the plain minute of `v0.1.0` again.

| other option | why not |
| --- | --- |
| no overlap: commit at once when held back, and flush only when all of it counts | On 20 of the slowest seeds it took the median from 58 to 44 s, where overlapping reached 40. It saves nothing when a flush takes much longer than a commit. |
| free pages once their run is on the local disk, before the upload | Built later, as [spills](../bugs/bug-K65-seed-10611728.md). Reads then depend on files that the store does not have, and that can be damaged. |

## What is left
A range could still write only twice its cache in the time of one flush. When this landed, 10611728 took 58.8 s,
and a later change pushed it over, which was [K65](../bugs/bug-K65-seed-10611728.md). The other two seeds now take about 10 s, but that is luck: their runs take another course.
None of this has been measured on real processes.
