# An outside test of order and upgrades, for 0.3

A tester who wrote none of the code ran 4d68e1e61, and then the fixes in 73c6c27b6 and 83346d9b8, as separate processes against real brokers. Most runs had two controllers, three workers, and under 200 events a second.
The test noted when each event and each change was sent and acknowledged. Its own checker compared that with the outputs: counts, key order, late events, windows, timers, joined rows and broadcast rows.

The machine had a load of 60 to 160 on 32 cores. Brokers and controllers often stalled for over 0.4 s, which makes a real [gap](../../docs/guarantees.md#the-order-of-two-topics). So these runs cannot judge a row that is later by a second or two.
No run lost, repeated or reordered an event, and no key went back to an older table.

## Finds
| | what was wrong | shown on | control |
| --- | --- | --- | --- |
| 1 | With `--until TIME`, a table's `changes()` counted changes from after the end if a stream also joined that table. A count was 3, and should be 1. | 4d68e1e61, in 3 of 3 jobs | right without the join |
| 2 | A short stall of a broadcast table gave the rest of a backlog the latest rows ([TZ22](../bugs/bug-TZ22-a-stalled-table-spoils-a-backlog.md)). | 4d68e1e61; fixed in 73c6c27b6 | below |
| 3 | `--until` took a savepoint with later events if the input had `steppingAtMost`. A sum was 1,011, and should be 11. | 4d68e1e61, one run | refused without stepping, and right without the savepoint |
| 4 | With no event time, a record that met a stall of the table took no turn behind a `keyBy`. So 23 of 40 earlier events, whose worker was paused, got a price that was sent 3 s after them. | 73c6c27b6, in 2 of 2 runs; fixed in 83346d9b8 | 0 of 40 without the stall |

Find 4 needed the stall to meet a range's first record after a change. On 83346d9b8 its script gave 0 of 40 twice, and that of find 2 had no wrong answer. No build with a fix of finds 1 or 3 was tested.

## Backlogs with a broadcast table
| job and fault | 4d68e1e61 | 73c6c27b6 |
| --- | --- | --- |
| Timers and windows. Workers down for 21 s, the table's broker paused for 2 s. | **1,124 of 1,981 events later, by up to 26 s** | 3 events and 24 windows, by up to 0.6 s |
| The same with no pause, twice | **One key of 30 later, by up to 20 s**; then right. Overload alone left the table out of some ticks. | |
| The same with a `keyBy` too, and the only broker paused five times | **1,035 of 3,634, by up to 31 s** | 27 of 2,266, by up to 1.9 s. One worker took over 30 s to be ready. |
| Windows behind a `keyBy`. A worker of the second stage paused, and the table's broker too. | **331 of 398, by up to 30 s** | 21 of 354, by up to 0.9 s |
| Early results, a growth with a lagging sender, workers down (KN4f, KN4g) | **6 results later by 6 to 9 s**, which led to find 2. Others by up to 0.9 s. | |
| Both kinds of timer around a `keyBy`. A pause, kills, a split and a merge (KN4f). | 13 of 10,065 results later, by up to 0.6 s, as the pause ended. Not traced. | |
| A growth with a lagging sender and no timers, workers down (KN4g) | right | |
| A transactional sender, a join and a lookup. A pause and kills. | right | |
| A restore while the table is offline (UN4) | No change was missed. **Windows were up to 59 s later**, some beyond the gap's end. | No change was missed. Windows saw the end of the gap, as stated. |
| A sender that is 0.4 s slow, growths and rescales (TZ21) | 7 of 62 missed a change, with gaps in the ticks throughout. The rule for gaps allows that. | 0 of 34 |
| Workers cut off from the table's broker alone, three runs | | right |

## Upgrades
Each job ran under load throughout. Those from 9d552cb60 had a `join` and a broadcast table.

| run | result |
| --- | --- |
| 9d552cb60 to 4d68e1e61, a node at a time, after the same restart on the old build. The level rose by itself. | passed |
| The same, held at level 2, all the way back, and up again | The first try was cut off by the test's time limit. The second passed. |
| The same pauses and kills on the old build, at level 2 and at level 3, and kills while the builds were mixed | passed. A first try was stopped for a wrong list of steps. |
| 9d552cb60 to 73c6c27b6, two nodes back, up again, and faults at level 3 | passed |
| f82a90be, at level 0, killed and started on 4d68e1e61 | passed. It ended at level 1. |
| f82a90be, stopped and started on 73c6c27b6 | passed, up to level 3 |

"Passed" means that the new build added no kind of wrong answer. Below level 3, both builds gave lookups later rows, and fired timers ahead of earlier events, as [the manual says](../../docs/older-jobs.md#until-the-level-is-raised). Some timers in processing time missed a change, but only while old workers ran.
The load varied too much to compare how often. Once level 3 was in force, a few results in two runs were later, by up to 1.2 s. Every wrong row of a `join` came from f82a90be.

Each level rises only after eight times `failure-timeout`. So the backlog of an upgrade from level 0 runs at level 1, where overdue timers fire before it.

## Other runs, on 4d68e1e61
| what | result |
| --- | --- |
| A call stalls for longer than the timer that it sets (RP7a), two runs | Right, also if it then writes a state with a time to live. If it asks for the time again after the stall, the key is reported as silent. The stated rule allows that. |
| Mends of windows with updates (UN3) | passed |
| `--until` on a topic that is both stream and table, and on a table made from counts | right |
| The late-events alert in Prometheus 2.42, across a failover (US11) | It fired. Both nodes' metrics passed `promtool`, and the savepoint's age outlasted a restart of the controller. |
| Three starts that failed by the test's own faults | an invalid job, a comma in a path, and a missing jar |

**A table under `--until TIME` (UN1)** has its latest rows, as [the manual says](../../docs/ending-a-job.md). An earlier test's script expects the rows of that time, and is wrong.
The rule suits the table of a join. It misleads where the table is itself the result, since the job reports that it ended at that time. Adding a `changes()` branch turned the same output into the table of that time. At the tested commits, P20 named no such exception.

## Not tried
- Clocks that step or leap, so neither US14 nor JQ1.
- A worker that is paused while it waits for a stalled table. By reading, its copy then ends the gap too late.
- A range that gives up on the ticks after 12 s in the middle of a backlog.
- A new worker that counts a late event before its first scrape. `increase()` would not see it.
- A savepoint under `--until` with an event that was over a minute ahead of its timestamp, and so moved no watermark.
- Several broadcast tables, transactions in a table, `idleAfter`, and replicated brokers.
