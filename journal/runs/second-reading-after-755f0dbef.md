# Second reading of the tests that changed after 755f0dbef

The reader is a model that wrote none of the changes, and it judged them from the code without running any test.

| test | what changed and why | no longer caught | verdict |
| --- | --- | --- | --- |
| `TimersAfterInputTest.inputThatCannotBeReadHoldsATimerForTheStatedTimeOnly` | It asserted the patience of 30 s, which is gone. `TimersAwaitEvidenceTest.inputThatCannotBeReadHoldsAJobsTimerButNotTheEngines` replaces it. That part is right. But the engine's timer, due at 10 s, had to fire by 30 s and now has 152 s. | An engine's timer that unreadable input holds for up to 142 s. To mend it, assert `engine bob` after 28 s of the outage too. | not accepted |
| The twins' checker `ExtraResults` | It lost the rule that an absent row is never deleted. A join now passes on such a tombstone on purpose (TJ3), so the rule was too wide. But nothing took its place. The twins have only left and outer joins, where each tombstone needs a deletion in the script. | A tombstone that is sent twice after a fault, or for a key that nobody deleted, if the table ends right. To mend it, allow a key no more tombstones than the script has deletions of it. | not accepted |
| `EarlierBuildsIT`, the cases at level 3 | The latest level is now 4. The killed job of 47b3386f1 has no pin, so it rises by itself. The two jobs with joins are raised before they get input. All three used to go on at level 3. | A build that cannot go on from that release's data while it stays at level 3. To mend it, give `--feature-level=3` in `soIsOneOf47b3386f1AtFeatureLevel3`. | not accepted |
| `EarlierBuildsIT`, the other cases, and `CatalogTest` | The messages name level 4 in place of 3. | Nothing. | as strict |
| `FeatureLevelsTest` | The latest level is 4, and the level that is too high is 5. Two tests gain a case for level 3. | Nothing. | as strict |
| `HeldCorrectionsTest` | The job rises from level 2 to 4, in place of 3. The expected bills are the same. | Nothing that the test is about. | as strict |
| Every test that pins no level | Its text is the same, but it now runs at level 4. The twins pin only level 2, and rollouts begin at level 1. | No search runs at level 3. Nor does `SpellingsOfARowTest`, though level 3 keeps its own order of spellings. A few scripts pin it. The twins should draw it too. | weaker but needed |
| The data of 0.3.0 in `BundledSavepointsTest`, `OldSavepointsTest` and `EarlierBuildsIT` | Data of 47b3386f1 replaces it, for the same jobs. 0.3.0 was never released, and its level 3 meant more than the released one. The files of expected results are unchanged. The reader did not check which build wrote the new data. | A change that cannot read those jobs' data from that unreleased build. | as strict |
| `OldSavepointsTest.theOperatorsThatCameLaterGoOnFromTheirSavedState` | The restore abandons two `has-result` states, which TJ3 deleted and no release had. The savepoint and the answers are the same. | That this savepoint restores with no option. | weaker but needed |
| `TableJoinsTest` | It expects the new tombstones (TJ3), still in exact lists. It no longer looks for the deleted state. The test of an end now counts the rows that are left, so a tombstone cannot pass for a row. | A tombstone for an absent row, which is now intended. | as strict |
| `SequencerTest.anOpenTransactionHoldsNoTimer` | It asserted that a timer passes the records behind an open transaction. That was a bug. Its successor asserts the other order, as exactly. The limit on questions is the same. | Nothing that is still wanted. | as strict |
| The rest of `TimersAfterInputTest` | Its job moved to `StagedSilences`. Twice the patience is now written as 60 s, which is the same. | Nothing. | as strict |
| `DeadlyDryCallsTest` | One second passes between a leap in time and 20 older records. If one read brought them all, the job asked about the leap, as the manual says it should. So the old test depended on a draw. The faults and the assertions are the same. | Nothing that is a fault. | as strict |
| `RegistryContextsTest.anIdOfNoKnownSubject…` | It asserted that a bare id is taken beside a second context. That was the bug KB4. It now asserts the wait, and still reads the id with one context or a named one. | Nothing. | as strict |
| `FetchedRecordsTest.aRecordOverTheLimit…` | It had a key of exactly 20 MiB cut short, which the manual allows whole. The record is now 10 bytes larger. A new test holds the limit to the byte. | Nothing. | as strict |
| The simulator's `Cluster` | Topics between stages take 8 MiB, as the product now makes them. | In searches, a fault that needs the old limit on such a topic. `LargeRekeyedRecordTest` sets that limit by hand. | weaker but needed |
| The twins' `Graph` | In some recipes the echoes come from a later stage, so a change of the graph moves them. The expected answers are the same. | Nothing. Other recipes still echo from the source. | as strict |
| `PlantedBugsIT`'s limit | 20 real minutes became 20 minutes of processor time for a script, and 80 for a hunt on four threads. No limit should change, but no verdict should depend on a neighbour either. This one only ends a stuck JVM. Reaching it still fails, and the seeds are the same. | A run that is slow only in real time. One spinning thread in a hunt is ended after 80 minutes, and a JVM that mostly waits may take longer. | weaker but needed |
| Two planted bugs of the patience | `wait-for-unreadable-input-for-ever` is now the right behaviour. `take-a-failed-question-for-an-answer` succeeds `give-up-on-unreadable-input-at-once`. Six more are new. | Nothing that is still a bug. | as strict |
| Nine planted bugs that were re-aimed | Four moved from `RowSpellings` to `RowOrder`. Four follow edits in `HeartbeatTracker`, `ConfirmedEnds`, `DeadLetterWriter` and `RangeTimers`. Each plants the same fault for the same checker. `hold-the-engines-timers-for-the-input` names the timer test's successor. | Nothing. | as strict |
| `KnownIssuesTest` | A line of the README may list several bugs. Each link must now lead to that bug's page. | Nothing. | as strict |
| `KafkaFixture` | It waits until a broker lists a new topic. Kafka answers a creation before its brokers know of it. | Only a chance meeting with a topic that is not yet known, which no test asked for. | as strict |
| `MisleadingControlTest`, PB3b | This new test of an open bug may now pass, since the bug showed on four seeds of five. | It will not tell us when PB3b is fixed. | weaker but needed |
| The runner and `.ci/run` | One run has both tiers, on separate cores. An ordered suite stops at its first failure, and still fails. | Later failures of that suite in the same run. | as strict |
| `AvroInputsTest`, `RestorationTest`, `EndedJobsTest`, `LikeSidesTest`, `SstLoadsTest`, `ParkedCallTest`, `ChartIT`, their helpers, and the golden formats | They have new arguments, shared helpers or added cases. No assertion changed, and no golden format lost a line. | Nothing. | as strict |
| `TimersAfterInputTest.aTimerThatWasDueWhenSet…OnANewOwner` | It expected a timer after events that were sent about 7 s after it fell due. That was the bug SX2. The order is now right, and as exact. The first echo is sent earlier, so a timer that wrongly waited for the input still comes second. | Nothing. | as strict |
| The twins' checker `Silences`, and their watchdog | Every deadline must now end once, as fired or as cancelled. A timer may overtake a record by 0.1 s, where it was 1 s. A new rule says when a timer must come first. Only that rule has the excuse of the open bug SX2a. | The watchdog no longer cancels a timer that has fired. | as strict |
| `TickChecker` | Only its message changed. But it asks the product which jobs have ticks, and those with timers in a first stage now do (SX2, SX3). | Ticks from such a job, which are now intended. | weaker but needed |
| `TimersBeforeLaterEventsTest`, and the join in `TimersAwaitEvidenceTest` | Both are new since 755f0dbef. SX2 and SX3 must now pass. The join holds 2,000 more records, and has 15 s in place of 10 s to catch up. No false report is allowed at any time. | A join that needs 10 to 15 s to catch up. | as strict |
| Two more planted bugs that were re-aimed | `run-ahead-of-a-tables-confirmation` and `let-later-timers-go-before-a-waiting-event` follow edits. The faults and the tests are the same. | Nothing. | as strict |

The reading covers main up to fd0a7fa64. The last five rows concern e726fbf4e, which is [not in the tree](../bugs/bug-SX2-later-events-after-a-move.md), except for its change to the join in `TimersAwaitEvidenceTest`. The three changes that were not accepted have been mended as the reader proposed.
