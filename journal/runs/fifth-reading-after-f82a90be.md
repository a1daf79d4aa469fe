# A fifth reading of the changes since `f82a90be`

A tester who wrote none of the engine checked what [the fourth reading](fourth-reading-after-f82a90be.md) had left out, and rehearsed [the release checks](../../verify/README.md#before-a-release).
Everything ran on four cores, often beside a build, so no time here is a measurement. No run gave a wrong answer.

## Failed runs
| build | run | what happened | cause |
| --- | --- | --- | --- |
| `d6cc2231` | `chaos --job shop --operations --rate 300 --duration 1m --seed 7201` | P5 three times: it never caught up after its storm. So P1, P7 and P9 failed too. All 135,441 objections of P1 and P9 were results that had yet to come | [Its own processes starved the workers](../bugs/bug-K63-unexplained-failed-runs.md#two-runs-that-were-watched) |
| `ee76591f` | `chaos --job shop --disasters --duration 1m --seed 7307`, [small](promise-checks.md#runs-of-tidewater-chaos) | P5: 773 results had not come 120 s after the storm. They came, and every answer was right | The same |

The release checks now give the shop job eight cores, with the same loads and limits. That has not been rehearsed.

## Runs that passed
| build | `promises/check.sh` | what it covers |
| --- | --- | --- |
| `e981afc6` | `7101 30 changes=storm,growth,graph` | 14 faults and 19,161 usages |
| `e981afc6` | `7102 30 trials=level,upgrade,stop` | A raise of the feature level, a rolling upgrade and a start from a savepoint, with a chained window. 26 faults and 140,888 events. The brokers' files had 1,604 partial aggregates, in both jobs' topics |
| `e981afc6` | `7103 30 changes=growth,restore,growth` | A table and its stream grow before and after a start from a savepoint. 17 faults and 31,982 usages |
| `ee76591f` | `7313 0 earlier-data`, from `f82a90be` | 13 faults and 30,161 events |
| `62502f64` | `7401 80` | Moves in turns, of which savepoints called some off. 27 faults and 57,684 events |
| `62502f64` | `7402 0 changes=trims` | The narrower check of trims. They came after 70 minutes by the job's clock. Beside a build, it then took 136 s of the 180 allowed to recover from the loss of every disk |

`simulate` passed 40 seeds each of `REQUESTS` from 7525000 and `TABLES` from 7536000, and 8 each of `REQUESTS` and `ROLLUPS` from 740000.

Seeds 7313 and 7401 had `RATE=300`, `SHRINK=4` and `HEIR_PARTITIONS=9`. Their logs do not say whether workers or the controller rewrote the savepoint.

Two new tests compare a job with a plainer form of itself, under moves and crashes. `RandomChainsTest` passed for 400 random trees of operators.
`MixedTimerKeysTest` passed for 30 seeds, after a run of 300 had been ended for lack of time, with no verdict. It tests answers, and not the heap.

## The list of promises
| finding | outcome |
| --- | --- |
| PR43 was weaker than at `f82a90be`: an output's first result under another key waited for a controller | [Mended](../decisions/failover-cost.md), but it still waits if the store is away too |
| The sentence of PR75 had been rewritten | It is restored. An input that grows is now followed by design, which is noted beside it |
| Twelve promises of the changelog had no number | They are PR106 to PR117. The outside check sees four of them in part, and eight not at all |

## What the outside judge excused
| excuse | verdict |
| --- | --- |
| A join may see a change that is stamped ahead | As strict as PR85, which has had its condition on clocks from the start. The judge goes by the record's own times, and allows only the 0.5 s that the manual states |
| It waits 660 s for a trim | The wait fits the code's two intervals of five minutes. But clocks moved on by two hours, so "about an hour" could be 131 minutes, and a trim of young records went unnoticed. They now move by 61 minutes, and younger records must stay |
| An event that was sent before a join's first result could see any later row | Too lax. Now only an event from before the job's first status may, and only rows from before that first result |

## Found by reading or watching
- Reads of the store that events wait for had a low priority. On full cores those threads ran for 4% of the time that they wanted to, against about 16% for the others.
- A load that was parked before its epoch froze did not count as a need for the epoch's inherited spans. That could cost time in a chain of moves, and was mended before the change was merged.
- The manual said that a savepoint gives up after twenty failure timeouts. In seed 7201 one tried for five minutes, since the limit grows while commits are slow. The manual now says so.

## Tests and models that had changed
| change | verdict |
| --- | --- |
| `TableSimulation` elects a cleaned replica at level 0 again | Stricter |
| `TimerQueueTest` bounds bytes, and no longer counts loads | Stricter |
| `OutputScopeTest`, `tails.pml` and `StoredStateTest` | Stricter. Each keeps its old case, and gains others |
| `GrowingInputIT` waits for a command's output | Stricter |
| `growth.pml`: an operator's word opens a gate | Sound as modelled. Its producers have no record on its way, so the word must also cover their unanswered sends |
| `JoinSimulation` promises rows once a raised level is in force, and not once the order is accepted | As strict as P17. `GROWING_JOINS` seed 19 had failed while its job was still at level 0 |
| The simulated operator trims a grown input by the group's offsets | Right. In `GROWING_JOINS` seed 65 it had deleted unread records |
| `RequestChecker` accepts a request while a range awaits its turn | It also excused one after the release. It no longer does |
| `LedgerSimulation` allows stalls with no fault if the copy has a fixed rate | As strict, since only the new workload `TURNS` has one |
| `SilentBrokerTest` loses the expected failure of SK1 | As strict about answers. `AnnouncedPartitionsIT` shows that the question is answered, but runs no range |
| `RangeCacheTest` counts loaded bytes, and not pages | As strict about what the cache admits. It no longer shows that the pages stay |
| The quick tier, shared set-ups, and the outside check's lint | No step, seed or assertion changed |
