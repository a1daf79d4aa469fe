# The runs that came with landing 755f0dbef

All ran on one machine of 32 cores. Most of them shared it with other runs, at a load of 80 to 140, so none is a measure of speed.

## What passed
| run | build | result |
| --- | --- | --- |
| `verify/rolling-upgrade.sh` under load, a node at a time: up, back, up, and then to level 4 | 47b3386f1 and 70efaf292 | all 342,664 events counted once |
| An outside test's three rolling upgrades, and its chain of savepoints | 47b3386f1 to the fixes | held |
| The other 1,999 seeds of `LEDGER` | 809701207 with the fix of FC1 | passed, and reached all 220 faults and rare paths |

`BlockedJobIT` ran 20 times on 809701207, in five lanes. Each had its own idle cores and namespaces.

| cores of the lane | seconds of its four runs | tests passed |
| ---: | --- | --- |
| 6 | 69, 70, 68, 69 | 7 of 7 in each |
| 6 | 70, 70, 69, 69 | 7 of 7 in each |
| 4 | 93, 90, 96, 93 | 7 of 7 in each |
| 4 | 94, 92, 94, 94 | 7 of 7 in each |
| 4 | 96, 92, 94, 94 | 7 of 7 in each |

## What failed
| run | what failed | what came of it |
| --- | --- | --- |
| All tests on 1af8529c2, with the old runner, stopped after 87 of 125 suites | `DeadlyDryCallsTest` | It depended on a draw. [A second reader](second-reading-after-755f0dbef.md) accepted its change. |
| All tests on 70efaf292, stopped after 110 of 137 batches | `KafkaLogIT` | The fixture used a topic before its broker knew it. Fixed. |
| The same | `ExternalServicesIT` | Netty warned of a missing hardware address in a network namespace. Fixed. |
| The same | `StaleDiskIT` | No leader was elected for 2 minutes. Not traced; it is in [the leads](../bugs/leads.md). |
| The same | `WarmUpTest` | A timeout, probably from the load. |
| The simulator's suites, the models and the planted bugs on 809701207 | Seed 974 of `LEDGER` | [LF1](../bugs/bug-LF1-a-worker-is-dismissed-with-the-last-copy.md) is open. |
| The same | `StaleRowsInTableOperatorsTest`, four cases | It could not read a tombstone, which a join sends since the fix of TJ3. It now applies them. |
| The same | Four of 518 planted bugs were not caught. | In two, the fix of FR5 hid the planted fault, and two tests did not meet their race. Three have new tests, and the fourth's test holds more records. |
| The new `takesOneThatFollowsWithinMilliseconds`, while its timing was chosen | With the changes 10 or 15 ms apart, some rows were stale. | Two ranges race there, as in FR5's script. The test has 20 ms. At 30 ms it misses its planted bug. |
| An outside test of the fixes, on 809701207 | FC1 to FC5 | FC1 is fixed. FC3 and FC4 are open, and FC2 and FC5 are part of HL2. |
| All tests on 6f280e077 | `CommitContentsFuzzIT` | Jazzer could not attach to its JVM. Its socket in `/tmp` is named after a process id, which fuzzers in two namespaces probably shared. Its agent now loads at the start, and it passes with attaching switched off. |
| RD2's script, four times | Twice it gave no verdict. Twice it missed changes, 119 and 68, with the first fix. | The second fix passes it. |
| `ENDED_TWINS`, seed 27, on 70efaf292 and 0b9c8f581 | A later broadcast row | Later builds pass it only by their timing. Not traced; it is in the leads. |
| Twins of `REKEY,PASS,JOIN_AS_OF,LOOKUP`, seeds 1, 2 and 22 | A missed change, as on 755f0dbef | Not traced; it is in the leads. |
| `OPERATOR_TWINS`, seeds 4, 5, 14, 15, 24 and 25 | A tombstone for an absent row | The fix of TJ3 sends it on purpose. The checker now counts tombstones against deletions. |
| TC2's script | It still fails. | TC2b is open. |
| FR5's script | 3 of 400 rows are stale, where 47b3386f1 has 6. | Two ranges race within 20 ms. |
| Two outside storms on 755f0dbef, at 70 and 66 partitions | 6,066 and 4,524 events passed overdue timers, 5 missed a change, and 96 got later rows. | They fit UW1 and other known bugs, but were not traced or repeated. |
| Three outside runs | They stopped at TJ5. | Fixed. |
| About 27 more outside runs | Their own scripts or checkers failed, or they timed out under the load. | They gave no verdict. |
