# An outside check of 0.3

A tester who had written none of Tidewater ran two jobs on real processes under faults, recorded what their clients sent and got, and judged that record with checkers that share no code with the engine.
**It found one wrong answer**, which needs no fault: with `--until`, the `changes()` of a table that is also joined counted changes from after the end (UN5).
No fault run gave a wrong answer, but three did not catch up in time. The harness is not in this repository, and these runs came before the last changes of 0.3.
Another outsider [repeated them on the release candidate](#the-repeat-on-the-release-candidate), and found [one more wrong answer](#an-imports-advice-takes-a-joined-row-back).

## The runs
The **state** job has values, maps, lists and timers in one stage, with two controllers, five workers and one broker. Its checker replays every result, read, scan and mend on plain collections.
The **flows** job has the pipeline's operators, with two controllers, four workers and one or three brokers. Its checker compares each output with a batch computation over the input log.
It objected to a spoilt copy of each output in the two runs that tried that.

Workers and controllers were killed, paused and cut off, and workers lost their disks, often just after a rescale, a split or a merge. Brokers were killed, paused and cut off, one at a time.
The machine had 32 cores and a load of 60 to 260, so no time here says anything about speed.

| run | what it adds | commit | seed | verdict |
| --- | --- | --- | --- | --- |
| state | old disks, flipped bits, mends | `4d68e1e61` | 4101 | **Late**: half of 67,975 events were done 45 s after the faults, at a load of 260. Those were right. |
| | | `4d68e1e61` | 4402 | Passed, with fewer events, no service and 120 s to catch up. |
| store | an S3 server that hangs, refuses or is slow | `4d68e1e61` | 4102 | **Late**: 9,918 of 32,593 events, with stalled ranges, at a load of about 200. Those were right. |
| | | `4d68e1e61` | 4405 | Passed, with a service, fewer events and 120 s. |
| upgrade | a rolling upgrade from `9d552cb60` | `4d68e1e61` | 4103 | Passed. |
| live-late | late events, corrections, combining, deduplication, top-N, erasure, `joinAsOf` | `4d68e1e61` | 4203 | Passed. |
| | | `73c6c27b6` | 4603 | Passed. |
| live-joins | joins of tables, outer interval joins, sliding windows, sessions | `4d68e1e61` | 4404 | Passed. |
| wide | stages of 66 partitions, in three zones | `4d68e1e61` | 4205 | **Failed**: one worker with 536 ranges was still behind after 150 s, so the answers were not judged. Another exited with 75; see below. |
| | | `4d68e1e61` | 4208 | Passed, without the join by foreign key and with fewer events. |
| autoscale | `--autoscale`, re-keyed first stages | `73c6c27b6` | 4606 | Passed. The job grew, and never shrank. |
| restore | no controller, every node lost, a stall, and a job that takes over from a savepoint | `73c6c27b6` | 4507 | Passed. The savepoint took 116 s. |
| import | the same takeover through an export and an import | `4d68e1e61` | 4207, 4209 | Not judged: the harness left out `--same-fields`, for which the job asked. |
| | | `4d68e1e61` | 4308 | Passed. |
| until-late | `--until`, with the operators of live-late | `4d68e1e61` | 4201 | Not judged: a mistake in the harness. |
| | | `4d68e1e61` | 4202, 4204 | Passed, the first without faults. |
| | | `73c6c27b6` | 4510 | Passed. |
| until-joins | `--until`, with those of live-joins | `4d68e1e61` | 4206 | Passed. |
| | | `73c6c27b6` | 4611 | Passed. |
| until-wide | `--until`, with 66 partitions | `73c6c27b6` | 4712 | Passed. |
| until-changes | a table with two changes before the end and three after it, and no fault | `4d68e1e61` | 4301, 4302 | **Wrong**: it counted five beside a `join`, a `joinAsOf` or a join by foreign key, and two alone. |
| | | `73c6c27b6` | 4613 | **Wrong**, in the same way. |

Two more runs were stopped in their first second, to free the machine.

## Which run checks each promise
The numbers are those of [the guarantees](../../docs/guarantees.md#the-promises).

| promise | runs |
| --- | --- |
| P1, exactly once; P2, key order | all fault runs |
| P3, reads and scans show committed state, and never go back | state, store and upgrade; for scans also each flows run without an end |
| P4, one owner | state, store and upgrade, by its effect: each step is salted, so a second owner would fork the key's history |
| P5, it catches up and nothing crashes | all fault runs |
| P6, no controller; P12, a rescale outlasts every node; P14, a stall is never healthy | restore, once each |
| P8, lost disks and damaged bytes | most fault runs lose disks; state and store flip bits |
| P9, timers, lateness, windows and joins | state, store and upgrade for timers; all flows runs for the rest |
| P10, savepoints | restore and import |
| P11, drains and upgrades | upgrade, for Tidewater itself; SIGTERM in several runs |
| P16, services | store, in part: each answer counts once |
| P19, mends | state and store; a combined total in live-late, wide, autoscale, restore and import |
| P20, an end | the four runs with `--until`, at a time only |
| deduplication in event time, top-N, combining | live-late, wide, autoscale, restore, import and until-late |
| joins of tables and by foreign key, a table's top-N, outer interval joins | live-joins, until-joins and import |
| stages of over 64 partitions | wide and until-wide |
| the autoscaler | autoscale, in part: right answers, and a size within its bounds |

**No run here checks** the 500 ms of a rescale, P7 (sizes level off), P13 (tokens), P15 (remedies), P17 (the row of a plain `join`) or P18 (changes of the graph).
Neither does any check broadcast tables, inputs that grow, idle partitions, clock jumps, a broker's lost disk, trims, an upgrade of a job's code, the way back to `9d552cb60` or Kafka 3.9.
[The release checks](../../verify/README.md#before-a-release) have many of those.

## Leads
- A starved worker that is handed hundreds of ranges can be taken for hung. In seed 4205 its log shows ranges beginning throughout the 30 s, yet it sent no heartbeat and exited with 75.
  `EventLoop` runs all waiting mail before any timer, and `WorkerTerm` visits every range for each handover. We saw this once.
- An unedited export of a join by foreign key whose tables have the same codec starts only with `--same-fields` on every node, although its sides cannot change places.
- The savepoint of seed 4507 was still copying, "with 0 B left", when it neared its 116 s. The machine was overloaded, and we did not find what it waited for.

## The repeat on the release candidate
The candidate was `331f1dad5`. `b666ecbda` then added two fixes for lookups, and only the runs that name it had those. The full CI shared the 32 cores throughout. Each load is that at the end of its run.
**No run lost, repeated or reordered an event.** One find repeats, and one failed run with wrong clocks is not explained.

### The same 13 runs
All passed at the first try on `331f1dad5`, with the same limits and new seeds.

| run | seed | events | load |
| --- | --- | --- | --- |
| wide | 6101 | 14,282 | 131 |
| state | 6102 | 46,925 | 140 |
| live-late | 6103 | 21,842 | 169 |
| live-joins | 6104 | 42,351 | 144 |
| store | 6105 | 15,849 | 139 |
| autoscale | 6106 | 17,692 | 148 |
| restore | 6107 | 69,184 | 148 |
| import | 6108 | 43,965 | 153 |
| upgrade | 6109 | 95,323 | 256 |
| until-late | 6110 | 32,042 | 261 |
| until-joins | 6111 | 51,034 | 216 |
| until-wide | 6112 | 43,024 | 216 |
| until-changes | 6113 | | 197 |

### The order of two topics
These are the scripts of [the test of order](outside-test-of-order-for-0.3.md), which draw new loads each time. Their checker objects to any row that is over 0.45 s later, even in a [gap](../../docs/guarantees.md#the-order-of-two-topics).

| run | commit | load | verdict |
| --- | --- | --- | --- |
| `changes()` under `--until`, in three jobs | `331f1dad5` | 142 | Passed. |
| a backlog, and one stall of the table's broker | `331f1dad5` | 172 | Passed. |
| | `b666ecbda` | 137 | **Failed**: 1 of 4,223 results was later, by 0.459 s. |
| a backlog, and five stalls of the only broker | `331f1dad5` | 138 | **Failed**: 4 of 14,031 results were later, by 0.453 s. |
| | `b666ecbda` | 178 | Passed. |
| a stall with no event time | `331f1dad5` | 145 | Passed. |
| | `b666ecbda` | 200 | Passed. |
| a rolling upgrade from `9d552cb60` with both joins, timers and a broadcast table | `331f1dad5` | 209 | **Failed**, also at level 3; see below. |
| the same with a `join` and windows, two nodes back and up again, and faults at level 3 | `331f1dad5` | 188 | **Failed** below level 3 only. All results of the 1,553 events at level 3 were right. |

In both failed stalls, the results were event-time timers. The event that fired them was acknowledged within 0.13 s of the pause, and they saw the table as of the end of the gap. That is the stated rule, if the last tick before the pause lacked the event. We did not keep the ticks' offsets to confirm that.

Below level 3 both builds gave lookups later rows, as [the manual says](../../docs/older-jobs.md#until-the-level-is-raised). In the first upgrade, timers also fired ahead of earlier events, and some missed a change before the first new worker ran. No row of a `join` or a `joinAsOf` was wrong in either. At level 3 the first upgrade still had later broadcast rows:

| when | results | later by up to |
| --- | --- | --- |
| in the second before the first tick | 164 | 1.2 s |
| where ticks were 0.54 s apart | 36 | 0.8 s |
| where ticks were 0.2 to 0.3 s apart. **Not traced**; slow ticks may have made a gap. | 10 | 0.56 s |

### A join while clocks jump
Two controllers and three workers ran under libfaketime, which stepped their time of day by 0.05 to 120 s in either direction. The senders' and the broker's clocks were right. Random runs also had kills, lost disks, pauses, cuts and rescales.
The checker compared each row with the times at which events and changes were sent and acknowledged. **No row of the `join` was wrong, and no job asked for `order-join`.** No run took the ticks offline with an input, so none tried what remains of [JQ1](../bugs/bug-JQ1-a-join-asks-after-clocks-have-jumped.md). None had the slow sender of US14.

| run | commit | seed | load | verdict |
| --- | --- | --- | --- | --- |
| `--by arrival`, with a lookup | `331f1dad5` | 6201 | 210 | **Failed** by the checker's mistake. It objected to the latest broadcast rows, which `arrival` asks for. |
| the default rule | `331f1dad5` | 6203 | 219 | Passed. |
| `--by arrival`; jumps while a worker is cut off, paused or down, and a restart of all | `331f1dad5` | 6204 | 216 | Passed. |
| `--by stamps` | `b666ecbda` | 6206 | 158 | Passed. |
| the default rule, with a lookup | `b666ecbda` | 6205 | 137 | **Failed**: 18 of 5,952 events saw a later broadcast row, by up to 1.6 s. |
| the same job; all workers 12 s behind, and a restart of all | `b666ecbda` | 6210, 6211 | 130 | Passed. |
| the same with no jump | `b666ecbda` | 6212 | 135 | Passed. |

**Seed 6205 is not explained, and did not repeat.** Its 18 events lay in a gap of 16 s, in which every node had been killed. Timestamps decide there, and those were right, so they should have given the right rows.
All 18 were sent within 1.1 s, and got the same change. That was sent about 12 s before the new nodes took over, and two workers were then 12 s behind. `StampRule.timeInGap` dates a window by the worker's lowest time of day, so it is the suspect. Seeds 6210 and 6211 tried that guess.

### The last fixes
| fix | commit | load | verdict |
| --- | --- | --- | --- |
| RP5a: the script of RP5 | `331f1dad5` | 218 | Passed. The record was blocked after two deaths, both put down to memory. |
| RP6a: the script of RP6 | `331f1dad5` | 213 | Passed. |
| RP6a: an overloaded job is blocked | `331f1dad5` | 200 | Passed. Its wish went from three machines to one within 3 s. |
| UN6, seed 6202 | `331f1dad5` | 192 | **Failed** by the script's mistake: it gave `--id` with `--start latest`. An expired id was read and deleted, and passed once more after a lost disk. A bad record after the end was passed over. |
| UN6's imports without `--id`, seed 6207 | `b666ecbda` | 137 | Passed. A join of tables and a table's `topN` were refused, and a plain `join` was taken. |
| an import that follows the advice, seeds 6208 and 6209 | `b666ecbda` | 133, 131 | **Wrong** in both; see below. |
| the same script, seed 6213 | `4aa8cba0a` | 68 | **Wrong**, since it ignores the new warning. |

### An import's advice takes a joined row back
[The manual](../../docs/joins.md#joining-two-tables) says that no row of a join of tables goes back to an older version. This needs no fault:

1. Write a row as `old`, then 60,000 other changes, then the row as `new`. Let a join of tables catch up, and export a savepoint.
2. Import it with `--start latest --id NAME`. That is refused, because of the id. The message lists each table's first offset, and says to put those in a file for `--start`.
3. Do that, and start a job from the import. It publishes the row as `new`, `old` and `new`.

With `--start exported` it publishes nothing for that row. The last row is right either way.
`ImportCommand.announce` gave that advice before the refusal of [UN6](../bugs/bug-UN6-three-leads-about-new-features.md) is reached, and a file of offsets is not checked. Without `--id` it prints the same offsets just above that refusal.

`4aa8cba0a` adds a warning under each such offset, which names the harm and says to give `--start exported`. An operator who reads it all is led right. But its last line still says to put the offsets in a file, and that file is still taken.

### Not tried
- Wrong clocks of brokers or senders, a suspended machine, and a jump with replicated brokers.
- The advice of an import for a table's `topN`, which by reading goes wrong in the same way.
- The 13 runs and the upgrades on `b666ecbda`, and any run on a quiet machine.

## On the released code
We ran the tester's 13 runs again, unchanged, on `7727abef1`, with the seeds 7101 to 7113. They ran six at a time on 32 cores, at a load of 23 to 69. **All 13 passed.** The scripts for stalls, clocks and upgrades with a join were not repeated.
That commit also puts `--start exported` in the last line of the import's advice, which nobody has run. The full CI passed on it, in 40 minutes.
