# A third reading of the changes since `f82a90be`

A tester who wrote none of these changes tried to break what [the second reading](second-reading-after-f82a90be.md) had left out. Everything ran on four cores, so no time here is a measurement.

## Failed runs
| run | what happened | outcome |
| --- | --- | --- |
| On `0be9cb75`, a job `shop` started from a savepoint of `shop-v2` and took one of its own. The first was detached and deleted | The second had lost its files | Fixed, as [P2](../bugs/bug-P2-pool-of-a-longer-name.md) |
| `promises/check.sh 5102 0` on `0be9cb75`, with all five new traps and `RATE=300` | PR16 and PR41 failed after the first trap: three workers were still up to 1,536 events behind. All 117,465 events were right | Too much for four cores, on which the check needs seven: the load average was over 110, and filling alone took 122 s. Three quarters of the state was only in the store. The run was not repeated on more cores |

## Runs that passed
| run | |
| --- | --- |
| `chaos --seed 77001` on `0be9cb75`, as in the second reading | 106,873 events, 20 faults, and P7 held. It caught up after 118 of the 120 s that are allowed, while tests ran on the same cores |
| `promises/check.sh 5103 0` on `0be9cb75`, with all five new traps, `RATE=150` and `SHRINK=4` | 61,609 events, 39 faults and 47 orders. Results went on through both outages of the store. One worker left its files to the store 16.6 s after SIGTERM. The schedule expired 12 savepoints, but the check completed only one of its own, so it deleted no base during a copy |
| The fix of O4, in the simulator | A successor was killed or paused at 15 moments from 0 to 1.2 s after its hold ended, in four ways. Nothing came twice. Where the output had also lost its evidence, a skip cost one result at most |

## Tests that had changed
| test | verdict |
| --- | --- |
| `ChangedCodecTest` | Stricter. Its case of a codec that reads a setting was expected to fail. It moved to `CodecExamplesTest`, where it passes on a running job |
| `KafkaLossesTest` | As strict. A controller that cannot recover gives no status, and the test counts that as a problem |
| `TimeUnderFaultsTest` | Narrower, since K10's test had gained `steppingAtMost`. No reader can mend the case without a step, and a new test now states what happens there |
| `ReturningLeaderTest` | As strict. Its assertions are the same, and it still catches `trust-a-later-leaders-floor` |
| `BlockedJobIT` | Stricter. It waits for the command, and demands that it succeeds |
| `StoredStateTest` | As strict. It fails bulk reads as well, which the scrubber now uses |
| `DeadMachinesTest` | It has two new cases for a leader that was itself paused, each with a planted bug |
