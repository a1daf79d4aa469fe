# The release checks of 0.3

A tester who had written none of Tidewater checked the release candidate, `331f1dad5`. The fresh clone and `verify/release-checks.sh` used `4c75dc302`, which differs only in the journal. Later changes, such as the fix of TZ23, are in none of these runs.

**No run showed a lost, repeated or wrong result. Three checks failed, one gave no verdict, and 50 of the 62 runs of `release-checks.sh` were not made.**

The full CI ran on the same 32 cores throughout, and some of these runs also shared cores with each other. So no time here is a benchmark, and nothing here shows that a rescale adds under 500 ms. "Load" is the machine's load average.

## The runs
| run | cores | load | verdict |
| --- | ---: | --- | --- |
| The first build of a fresh clone, with an empty Maven repository | 2 | 8-22 | Passed in 145 s. It ran by itself, since the next two had no network. |
| `./tidewater demo` | 2 | 22-95 | All 240,054 answers were right, in 268 s. Its p99 was 400 ms in calm, and **2,271 ms** and 857 ms in the worst seconds of the growth and the shrink. The hypervisor withheld 38% of the processor time. |
| `./tidewater test` | 2 | 65-175 | All 3,305 passed, in 876 s. |
| The scripts of earlier outside tests, for the bugs of `d85756c7` | 8 | 65-260 | 51 of 52 passed. **CM4 failed.** |
| Those for the faults of `9d552cb60` | 8 | 65-175 | 17 of 18 passed. ST3, a million timers in a growth, gave **no verdict**: its keys were not loaded before the timers fell due. |
| `rolling-upgrade.sh` from `9d552cb60`, seed 467365 | 4 | 150-260 | **Failed**: the load ended before the upgrade did. |
| The same, seed 642183 | 8 | 145-225 | Passed: forward, back, forward with SIGKILL and the raise to level 3, under 357,839 events and 105 rescales. |
| 24 kept savepoints | 4 | 130-250 | All gave the kept answers. Four were first refused; see below. |
| A new savepoint of `9d552cb60` | 4 | 65-145 | Passed. The old job stopped at it under load. The candidate took over, grew and lost a worker. All 78,600 balances of 1,997 keys came once and in order. |
| `trials-of-faults`, seed 61706 | 4 | 175-260 | Passed, with 131,965 events and 17 faults. |
| `changes`, seed 61708 | 4 | 175-260 | **Failed** PR92. Its answers were not judged. |
| `metering-disasters`, seed 61710 | 8 | 135-150 | Passed. |
| `simulate`, 40 seeds for each job | 4 | 80-200 | Passed: `LEDGER`, `GROWN_LEDGER`, `OUTPUTS`, `STALLS`, `OUTPUT_IDS`, `MAINTENANCE`, `PARTS`, `CALM_COPIES` and `ALARMS`. |

The last four rows are of `release-checks.sh 617`. **For lack of time we did not make** its three runs of the shop job, `metering-operations`, `metering-tls`, `trims`, `storms`, `trials-of-upgrades`, `trials-of-remedies`, `earlier-data`, the 14 runs of traps, or the other 26 simulated jobs.

## The failures
**[CM4](../bugs/bug-CM4-too-few-replicas-fence-workers.md) is only half fixed.** The script stops an output's second broker, so that nobody can write to it, and then grows the job. One worker was fenced for nothing. That costs a failover, and every result was right in all these runs:

| the broker gets | build | runs with a fence |
| --- | --- | --- |
| SIGTERM, as in the script | the candidate | 1 of 3 |
| SIGKILL | the candidate | 2 of 2, each of both old owners |
| SIGKILL | `9d552cb60` | 1 of 1, of both |

We read the likely cause in the code, and did not test it. A worker whose last batch is written but not replicated searches the partition. `ProducerSearch.awaitReplication` then fails with `UNAVAILABLE`, where a write fails with `UNREPLICATED`. So `PartitionPublisher.searchFrom` stops reporting a refusal, and the worker seems to be the only one that cannot get through.

**The first rolling upgrade** took 22 to 42 s for each node while its five minutes of load lasted. So the load covered the way forward and most of the way back, but neither the SIGKILLs nor the raise. Its checker passed, on 353,654 events. The second run had twice the cores and the same limits, and took 10 to 20 s for each node.

**`changes`** gave no result of its new stage within three minutes. The controller began the change twice, and gave up each time because a worker's checkpoints did not come in time. The workers were starved: their engine threads ran 8 to 15% of the time, and `status` named one as denied the processor. We did not repeat it on quiet cores, so **no run here shows a change of the graph under faults**.
The check then restarted both controllers with the new code, which cannot lead before the change, and we stopped the run. Neither controller's log said why it did not lead.

## The savepoints
Each was restored on a real broker, controller and two workers, with `--fresh-input --allow-repeats`.

| written by | jobs |
| --- | --- |
| `938f2d33` and 0.1.0 | `metering`, `nexmark`, `EveryKindOfState` |
| `6bfbb9f` and `f82a90be`, each | `metering`, `nexmark`, `balances` |
| 0.2.0 and `9d552cb60`, each | `metering`, `nexmark`, `balances`, `orders`, `billing`, `EveryKindOfState` |
| 0.3.0 | `metering-accounts`, `EveryKindOfState`, `LaterOperators` |

The oldest got the `--same-fields` that their tests give. The four later savepoints of the two test jobs were refused until we gave `--same-fields near`. We had rebuilt their jars, and [the manual](../../docs/upgrades.md) says that such a join then asks.

## Scripts that passed by a refusal
We read the outputs of CH4, BK2, RC2, CL3 to CL5, CL8, CL9, KN10, JB8 and LD1. Each script allows a refusal or a block as a right answer.
The mock registry of the CL scripts hangs up on two newer requests, which might have caused their refusals. It did not: CL3 to CL5 first require a right value, and the controls of CL8 and CL9 gave the right values.
