# The long runs

The test command runs 2,000 simulated seeds and a short chaos check. These are the runs that are too long for it.

## The simulator
| commit | seeds | result |
| --- | --- | --- |
| `8f3a759` | 100,000 | all passed |
| `f3ea733` | 100,800 | one failed: [a move that never ended](../bugs/bugs-found-by-the-simulator.md#against-f3ea733) |
| `191952f` | the same 100,800 | all passed, in about 600 simulated hours; each share of 4,200 reached all 115 faults and rare paths |
| `4b92bcb` | 100,800 | one failed: [a move that took over a minute](../bugs/bugs-found-by-the-simulator.md#against-4b92bcb) |
| `99f383e` | the same 100,800 | all passed; each share of 2,520 reached all 132 |
| `0518723` | the first 62,500 of those below | one failed: [one worker too many](../bugs/bugs-found-by-the-simulator.md#against-0518723) |
| `dcf5515` | 100,000: 64,000 `LEDGER`, 24,000 `ALARMS`, 6,400 `SAVED_LEDGER` and 5,600 `SAVED_ALARMS`, each from 1 | all passed, in 856 simulated hours |

We had taken the first clean run to mean that the rare cases were found. But a seed's schedule changes with every change to the
engine, so each long run is a new sample, and the second one found a bug that 2,000 seeds would miss 98 times in 100. Repeat it
after any change to the engine: it takes about ten core-hours.

## Chaos
`./tidewater chaos --duration D --rate 2000 --meters 4000 --faults-at-once 3`, on three brokers, on one machine that was busy with
other work. Every promise held in each.

| commit | D | seed | faults (during a move) | rescales | repartitions | events | reads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `3b8b8bd` | 1h | 567470 | 1,458 (1,309) | 1,713 | 977 | 7,796,765 | 472,675 |
| `f3ea733` | 10m | 777989 | 242 (229) | 270 | 133 | 1,340,314 | 76,841 |
| `191952f` | 10m | 784952 | 251 (226) | 293 | 149 | 1,313,075 | 78,754 |

The hour was fifteen storms of four minutes. Once a storm's last fault was undone, the job had caught up and ended every move within
0.8 s. Nothing grew without bound:

| level in each third of the hour | first | second | third |
| --- | --- | --- | --- |
| journal records | 336 | 383 | 271 |
| store, MB | 26 | 34 | 35 |
| workers' disks, MB | 34 | 48 | 40 |
| memory, MB | 299 | 298 | 301 |

Independent checks at the default size, of ten, nine, seven and four minutes, passed at `003fc13`, `8739297`, `4b92bcb` and `99f383e`, by the checker and by a second script. A 25-minute run at `4ff2ad6`
(seed 945093) has **no verdict**: the checker failed to fill a disk, and broke off after 23 minutes and before the final bills. `c596725` mends that.

State here is tens of megabytes, so these runs say little about large merges or long moves under faults. The hour has not been
repeated on the later commits. An earlier and harsher run did fail: see [the bugs found by chaos](../bugs/bugs-found-by-chaos.md).

## The independent check at `53e1f15`
By a tester who wrote none of the code. Each run was made once, one after the other, at the default size, on a 32-core machine that was
busy with other work. The last was given four cores on purpose. **Two of the four failed P5**; no answer was wrong in any.

| `./tidewater chaos` | cores | machine's load | faults (during a move) | rescales | sends acknowledged | reads answered | savepoints | caught up after the storm | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--job shop --duration 60s --seed 1` | 12 | 8 to 17 | 25 (17) | 30 | 147,833 | 21,058 | 14 | 14.8 s | passed |
| `--sigterm --duration 4m --seed 662047` | 12 | 10 to 17 | 63 (43) | 77 | 277,080 | 36,030 | | 0.1 s | passed |
| `--job shop --duration 2m --seed 85087` | 12 | 11 to 32 | 46 (29) | 49 | 246,912 | 33,965 | 21 | 6.6 s | **failed P5**: [a worker exited with 1](../bugs/bugs-found-by-chaos.md#an-old-worker-that-is-fenced-during-an-upgrade-exits-with-1) |
| `--job shop --duration 60s --seed 246067` | 4 | 13 to 56 | 21 (20) | 41 | 201,079 | 25,526 | 2 | not in 120 s | **failed P5**: [the join was slow](../bugs/bugs-found-by-chaos.md#a-join-that-did-not-catch-up-in-two-minutes) |

| promise | checked by | |
| --- | --- | --- |
| P1 exactly once, P2 log order, P3 committed reads, P4 one owner an epoch | all four | held |
| P5 catching up, and no crashes | all four | broken in the third and fourth |
| P6 results without a controller | the first three | held |
| P7 levelling | all four, but only that garbage goes: they are too short to judge growth | held |
| P8 nothing committed is lost with the disks | P1's check, in all four | held |
| P9 timers, windows and joins; P10 savepoints; P11 upgrades | the three shop runs; the second also drains on SIGTERM | held |

Two scripts that share no code with the checker went over the raw records again, and found nothing wrong. Both require every acknowledged
send to be in the input at its offset. For metering, one recomputed all 206,256 results, 19,254 notices, 2,566 rejects and 36,030 reads from
the job's specification. For the shop, the other matched all 2,027,202 outputs of the three runs' first jobs, with each customer's and item's order.
It did not look at reads, savepoints, the heirs, or between which two orders a timer fired. Each script objected when an output was dropped, doubled or swapped.

These runs do not cover power loss, clock jumps, a voter of Kafka's quorum with an old disk, or large state.

## After the last fix, at `564ba46`
The same checker, run by the author of [the fix](../bugs/bugs-found-by-chaos.md#an-old-worker-that-is-fenced-during-an-upgrade-exits-with-1), once each.

| `./tidewater chaos` | faults (during a move) | rescales | sends acknowledged | result |
| --- | --- | --- | --- | --- |
| `--job shop --duration 2m --seed 85087` | 48 (36) | 41 | 248,634 | passed |
| `--sigterm --duration 3m --seed 504125` | 50 (34) | 63 | 215,118 | passed |

A seed does not fix the timing, and this time no old worker was refused, so the first run does not show the fix at work. The simulator does:
`--job SAVED_LEDGER --seed 80` fails without it and passes with it. The run on four cores was not repeated, since nothing was done for it.

At `b25a3da`, which lacks only that fix, the simulator passed every seed from 200,001 on: 24,000 of `LEDGER`, 12,000 of `ALARMS`, and 1,500 each of
`SAVED_LEDGER` and `SAVED_ALARMS`.

## The independent check before release 0.1
By a tester who wrote none of the code, to another's plan. Each run was made once, two at a time, on a 32-core machine with a load average of about 50.
No fault was skipped. The same tester's runs [on separate machines](faults-on-separate-machines.md#before-release-01) include one that failed.

| `./tidewater chaos` at `0518723` | seed | cores | faults (during a move) | rescales | sends acknowledged | reads answered | slowest catching up after a storm | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--duration 36m --rate 2000 --meters 4000 --faults-at-once 3 --sigterm --disasters --tls` | 118316 | 6 | 728 (658) | 791 | 5,457,311 | 258,897 | 8.8 s | passed |
| `--job shop --duration 5m --tls --disasters` | 729385 | 8 | 110 (78) | 130 | 709,535 | 87,685 | 6.1 s | passed |
| `--job shop --duration 60s`, which failed at `53e1f15` | 246067 | 4 | 27 (20) | 31 | 155,869 | 22,235 | 11.4 s | passed |
| `--job shop --duration 2m`, which failed there too | 85087 | 8 | 47 (34) | 46 | 239,469 | 34,442 | 6.4 s | passed |
| `--duration 4m --sigterm` | 701761 | 8 | 68 (47) | 102 | 269,321 | 33,590 | 0.1 s | passed |
| `--job shop --duration 2m` | 455744 | 8 | 47 (37) | 62 | 263,583 | 35,830 | 6.5 s | passed |
| `--duration 7m --faults-at-once 4 --rate 3000 --meters 8000 --reads 400 --partitions 3 --max-workers 6` | 3 | 8 | 217 (211) | 206 | 1,437,425 | 89,282 | 1.3 s | passed |
| **at `dcf5515`**, after [the last fix](../bugs/bugs-found-by-the-simulator.md#against-0518723) | | | | | | | | |
| `--duration 4m --faults-at-once 3 --sigterm --disasters --tls` | 832 | 6 | 79 (60) | 80 | 331,104 | 30,580 | 0.1 s | passed |
| `--job shop --duration 2m --disasters` | 240900 | 8 | 48 (33) | 41 | 275,400 | 36,086 | 7.7 s | passed |
| **at `dcf5515`**, by a second such tester | | | | | | | | |
| `--duration 10m --rate 2000 --meters 4000 --faults-at-once 3 --sigterm --disasters` | 147768633 | 8 | 223 (191) | 202 | 1,486,104 | | | passed |
| `--job shop --duration 4m --tls --disasters` | 999072105 | 8 | 90 (70) | 110 | 521,109 | | | passed |
| `--duration 5m --faults-at-once 4` | 878547054 | 8 | 152 (133) | 194 | 353,183 | | | passed |

At `dcf5515`, `upgrade` was also killed after 2, 5 and 8 s under load, and then run to its end. All 1,200 steps of the ledger came once and in order.
A first attempt at this started no cluster, because the tester had changed the tree under it.

The first run took 47 minutes in all. Nine times it lost every worker, controller and worker's disk, and had caught up 18 to 25 s later.

| level in each third of it | first | second | third |
| --- | --- | --- | --- |
| journal records | 157 | 156 | 136 |
| store, files | 65 | 67 | 68 |
| store, MB | 24 | 29 | 35 |
| workers' disks, MB | 27 | 30 | 23 |
| memory, MB | 318 | 317 | 313 |

The store's bytes were still rising, by 21% where the check allows 30%. The earlier hour ended at 35 MB too, but this run does not show them level.

**The logs** of workers and controllers hold no error, no token and no meter's key. Each of the 543 fences for silence at `0518723` came during a fault or within 3 s of one.
Two warnings are more alarming than what happened:
- Seven times a worker asked the store for a run that was not there. One was trying its code before joining, and joined later; two had been fenced. The other four
  went on. We think that their reads were in flight while a merge replaced the run, and were tried again on the new one. We did not prove it.
- Workers that had just been fenced called 16 local copies "damaged". They were missing, since such a worker clears its disk.

**A review of P13's check**, which was [changed after a false alarm](../bugs/bugs-found-by-chaos.md#a-false-alarm-a-node-that-is-starting-has-no-route-to-forbid), found the change sound.
Only `ApiServer.noRoute` says "this node is starting", and only when the token has been accepted and no handler has run. A bad token must still get 401.
In the first two runs, all 31,320 answers to a bad token or none were 401; of those to a reader's command, 13,553 were 403 and 2,067 were that 503.
