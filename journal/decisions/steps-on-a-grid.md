# Steps are packed, and joined on a fixed grid

A step says which cut of the broadcast tables a watermark needs. A table that changes 100 times a second makes 100 steps a second, of 66 bytes each. They were costly in two places.
A commit kept 256 by joining neighbours, and each move joined those again ([OD10](../bugs/bug-OD10-moves-blur-the-steps-of-waiting-windows.md)). A round of marks was paced by its bytes, and so grew for ever ([WD2](../bugs/bug-WD2-a-wide-job-falls-behind-a-busy-table.md)).

## Options
| option | why, or why not |
| --- | --- |
| Push back on steps | It deadlocks, since the slow sender's progress lies behind them. |
| Store steps as cells | They have no key, so a split would lose them. |
| Store 4,096 as they are | That is 270 kB in each commit of each range, and 260 MB in a controller of 960 partitions. |
| Always join on a grid | It would cost every job up to 0.1 s of the 0.4 s that a lookup may be off. So it is done only when memory is full, or a round has over 4,096 steps for all its partitions. |
| Pack them, and store all that memory has. Chosen | A step takes about 7 bytes, so 4,096 cost less than twice what 256 did. |
| Find a lost step again in the ticks | They have no watermarks. A range could keep only the watermark and the due time, as straight lines, and look the cut up by that time. That helps only while event time runs evenly, and was not built. [OD10b](../bugs/bug-OD10b-a-long-wait-blurs-the-steps.md) is what remains. |

## On real processes
One worker, a controller and a broker had four cores of a busy machine. The job has 8 input partitions, 300 events a second, and a table that changes 100 times a second. No result was wrong. Each row is one run.

| partitions behind the `keyBy` | build | the oldest event's wait at the end |
| --- | --- | --- |
| 512 | 47b3386f1, in the outside test | 36 to 95 s, and rising |
| 512 | the last one below, on cores that other tests kept full | 1.2 s; 1.4 s before the table changed |
| 960 | with the grid and the packing, while builds and simulations shared its cores | 26 s, and rising |
| 960 | and with a short way for a step that is known, on cores of its own | 2.1 s; 1.6 s before the table changed |

In the second run, a quarter of the engine's time went into adding steps, most of which it had had before.
