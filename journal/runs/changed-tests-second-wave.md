# Changed tests: the second wave of fixes

These lines of tests and checkers changed after `9d58f61`. Somebody who did not write them read the differences, and asked of each whether a real bug could now hide.

## Weaker, and now tightened
| change | what could hide | now |
| --- | --- | --- |
| `LocalClusterBugsIT` waited 8 s for a stranger's request to fail | A request that was let in, and timed out on a crowded machine, passed. | It asks on a plain TLS socket, which the broker must close unanswered. A timeout fails the test, and a member must get an answer in the same way. |
| The promises' `Judge` excused exit code 1 of a worker whose code is not the cluster's | During the trial `upgrade`, any such exit of a worker with the old code. | That life's log must also say that the job refused its code. [Another reader has checked that](changed-tests-checks.md#the-rule-that-excuses-exit-code-1). |

## As strict, or stricter
| change | verdict |
| --- | --- |
| `DeadlyCallsTest.die()` marks the heap as exhausted | As strict for an exhausted heap, which a real worker marks too. A death with no mark only pauses the call since [X1](../bugs/bug-X1-kills-block-a-sound-call.md), and has tests of its own. |
| Its view hangs or dies for every key with a prefix | As strict. The old keys do as before. |
| `Nodes` can hold or delay the journal, and start other code | As strict. All of that is off unless a test asks. |
| `CollectionRacesTest` has larger spans, and a second speed of reading | Stricter. The file is new, the assertions are as first written, and the first speed stays. |
| `LostTailsTest.anOperatorCanEndTheWaitForAnOutputWhichIsThenAskedLater` replaced a test | Stricter. The old one let the term end unasked, which was [G6](../bugs/bug-G6-offline-output-and-a-lost-journal-tail.md). Its assertions stay, after an operator's order, and a neighbour requires that no result comes twice without one. |
| `SaveAndRestore.onRefused` takes a refusal for a damaged run | As strict. It must name a run of that savepoint, and each one needs a damaged read of that run. |
| `ImportTest.aSavepointThatHasVanishedIsGivenUpOnlyByForce` | Stricter. It still requires the tombstone, and now a true answer too ([Q7](../bugs/bug-Q7-untrue-answers-about-deleted-savepoints.md)). |
| `TimeUnderFaultsTest.aNewOwnerWhoseClockIsWrongExpiresNoStateAndFiresNoTimer` | As strict about results, which end the same. It no longer requires progress while the clock is wrong: that is a cost of [K3](../bugs/bug-K3-clock-jump-expires-state.md)'s fix. It requires the block, its cause in `status`, and the way out. |
| `LateOutputTest` waits 7,202 s for 4,320, 610 for 600, and 50 for 35 | As strict about results. The wait before a skip is now twice the topic's limit and 2 s, which is a cost of [H1](../bugs/bug-H1-skip-and-a-stamp-that-is-ahead.md)'s fix. The first figure is matched exactly, and the others allow 8 s and 5 s more than that rule gives. |
| `OutputOutagesTest.searchesHang` | Stricter. It is one more fault, in one new test, and it ends only when the controllers are killed. |
| `ExactlyOnceChecker`'s allowances | Stricter. The numbers are the same, and each now covers only events that had been sent when it was given. |
| `Drills` and `Operations` | Stricter. The old drill keeps its checks and its random choices, and the worst slow follower comes after it. |
| The promises' `Ledger` lost an `@Override` | As strict. The method is the same, though the compiler would no longer notice if the interface renamed it. |
| `DeposedLeaderIT`'s first test and `OperatedKafkaIT` run their brokers without the gate of [E4](../bugs/bug-E4-deposed-broker-makes-a-producer-repeat.md) | As strict. Those brokers answer when deposed, as before. With the gate, these tests would no longer reach the client's own defences. |
| So do the brokers of `tidewater chaos`, in runs with operations | As strict, for the same reason. Those runs do not test the gate, and their own producers stay open to E4. |

## A second reader of the raw TLS check
`LocalClusterBugsIT.isAnswered`, in the first table, was read by somebody who had not written it. **It is stricter than the wait that it replaced.** A timeout is neither an `SSLException` nor a `SocketException`, so a slow broker fails the test,
and so does one that is not listening. Any byte of an answer counts, even a refusal's.

It would also pass if the client hung up, because it did not trust the broker. That cannot happen here. The stranger of the first test has the same authority as the member that has just been answered on such a socket.
The thief of the second trusts the new authority, with which another client has just been served. That broker is alone, so no lease closes its connections.

## After `2c11d9d9`
Testers who had written none of these changes read them.

| change | verdict |
| --- | --- |
| `LostTailsTest` and `DeadlyDryCallsTest`: expected failures became assertions, and three cases gained a change of the output's leader | As strict. The old checks remain in the cases with that change. |
| `tails.pml`, `ProducerStateIT`, `GuardedKafka`, `SavepointsIT` | As strict; the model's `noRepeat` is stricter. |
| The shop job's oracle applies late views | As strict, and right by the documents. It had expected [TK12](../bugs/bug-TK12-late-change-of-as-table.md). |
| `AwkwardInputTest` forges its timer past a new guard | As strict. |
| `SilentMistakesTest` calls `encodeOutput` for `encode` | The assertions are the same, but nothing there now bounds the work of `encode` on nested sets. |
| The simulator's `fenceProducer` | It always succeeds once it reaches the leader, so random seeds never meet a broker that declines. |
| `PausedRequestsTest` wants the right answer after 100 pauses, where it had wanted the fallback | As strict about answers. It no longer asks that a throttled worker learn that a service is down, which is the cost of [TE5](../bugs/bug-TE5-eleventh-pause.md). |
| `FieldChangesTest` expects four more refusals | Stricter. |
| The tests of TF4 and of H22's trims became expected failures when those fixes were taken out | Both still show their bugs strictly. |
