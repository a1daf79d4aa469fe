# Second reading of twelve eased checks, and of the tests that changed after d566e0a1f

The reader is a model that wrote none of these checks. It judged them from the code, and ran only `PulsesTest`, `GoingBackForLiveWorkersTest` and `LoadPolicyTest`. It ran no search of seeds and no planted bug.

## The checks that were eased before 47b3386f1
An outside audit of 47b3386f1 named these twelve. [An earlier reading](second-readings-of-the-order-tests.md) has since covered some of them, and this one does not always agree with it.

| commit | the easing | the check today | verdict |
| --- | --- | --- | --- |
| f63a131ad | In a job with timers, the twins let any lookup in a gap see the gap's end. | Sound clocks are held to one second again, since AU1 is fixed. The excuse stays for a job whose input grows. There the strict check fails because of the open bug [AU1b](../bugs/bug-AU1b-timers-of-a-grown-input-in-a-gap.md), which has a scripted test. | undone, but for a grown input: weaker and not needed |
| 8d3bf374d, 4d976c1b6 | The twins let a `join` go by timestamps after a node's clock has jumped, or a node has started since a jump. | Unchanged. The ticks hold the order as offsets, so a product can know it. The strict check fails because of the open bug [AU3](../bugs/bug-AU3-a-join-goes-by-stamps-after-a-clock-jumps.md), which has a scripted test. The excuse should go with its fix. | weaker and not needed |
| cb527ca06 | An input that grew with no controller was in a gap until one came back. | The gap now ends 2 s after the growth, which is what any process gets to begin watching. Nobody can watch a partition before hearing of it. The fix of AU4 had left the whole excuse in place, until this reading asked. | undone, but for those 2 s: weaker but needed |
| d1a6ab09e | A raise of the level counts from when it is in force, and not from when `status` first shows it. | Unchanged. A raise [has two steps](../decisions/feature-levels.md), and `status` says that it waits between them. A product that passed the strict check would have to write ticks before the level is in force. | weaker but needed |
| 3c5bb24d5 | In one election, deposed leaders fail their waiting writers. | Only the cases that hold other keys to 1 s have that. A commit that gets no answer cannot be told from a slow one before the client's timeout of 2.5 s, and nothing promises less. Another test has the silent election, and checks the results. | weaker but needed |
| 7ad8d3cdb | A test gave its orders to go back one at a time. | `GoingBackForLiveWorkersTest.alsoIfOrdersOverlap` gives them every 100 ms again, and goes on after the worker has woken. None may go back, and no result may be repeated. It passes. | undone |
| e819327c8 | A restored job may begin with a working set. | Unchanged. An incremental savepoint keeps those on purpose, so the old check refused a right product. It takes only a file that the job had at the cut, among runs that are all the savepoint's own. | weaker but needed |
| b17d1eaed | An offline journal took the place of three paused brokers. | `PulsesTest.alsoIfAllBrokersHang` has the paused brokers again, beside the other case. It passes. | undone |
| 0fe5a3ddb | A controller had 8 s without a leader before it counted as watching. | f63a131ad took that out, and it has 2 s. | undone |
| fd4bb6577 | If any node's clock may jump, the twins let sound senders' lookups see a gap's end. | Unchanged. The brokers' clocks are trusted, so a node can tell its own error from a sender's, as the fix of KB3 does for joins. The manual states no such case for lookups, and no open bug names it. The strict check drops `WRONG_CLOCKS` from `RowRules.latestForLookup`. A search without the excuse was cut short: the author of KB3's fix reports that 8 of 16 such seeds finished, and passed. Two of CI's seeds were not among them, so it stays for now. | weaker and not needed |
| bd79222a2 | In a gap, a key of a `join` may go back to an earlier row. | Unchanged. An early stamp must miss no change, and the sound event behind it must get no later row. With both, the key goes back ([TB6](../bugs/bug-TB6-an-early-stamp-spoils-a-backlog.md)). Outside a gap the old assertion stands. | weaker but needed |
| 66523440f | `LoadPolicyTest` allows 6, 12 and 16 rescales a day on three loads, where it allowed 0, 5 and 4. | Unchanged. The old limits fail today, with 5, 11 and 15. That is the price of [following within a minute](../decisions/autoscaling.md), but nothing shows that it must be paid. For bursts of 10 s, a policy that stood still would meet both the old limit and the new one on shortfalls. Today's keeps 60 workers for a load of 40. No answer is wrong. Since this reading, the old limits are back as the expected failure of the open bug [AF1](../bugs/bug-AF1-the-autoscaler-follows-short-bursts.md). | weaker and not needed |

The reader's first form of `alsoIfOrdersOverlap` failed, since it allowed only one order to be applied. An order that is repeated during the replacement gets the same answer again and loses nothing, so that assertion was wrong.

## The seeds that stopped failing
| seed | what the journal knows |
| --- | --- |
| `ALARMS` 275 | It was traced on 76e1dc936, and failed again on 8038134bc. The check had asked for timers during a wait that the manual prescribes. It was mended with a second reader ([IW9](../bugs/bug-IW9-alarms-give-up-during-the-wait-for-senders.md)). That page names no scripted test. |
| `LEDGER` 1899 | On 76e1dc936, one worker got little but stray records and reported `input-misplaced`. [The leads](../bugs/leads.md) have that cause. It is the open bug [BX3](../bugs/bug-BX3-progress-checker-misjudges.md), whose `MisjudgedProgressTest` stages such a report and is expected to fail. |
| `TWINS` 6 and 223 | Nobody has traced these two on the commit where they failed. A later seed showed the same question, and led to [JQ1](../bugs/bug-JQ1-a-join-asks-after-clocks-have-jumped.md). That is fixed in part, and its later row has scripted tests. No script reaches the needless question, so nothing shows that it is gone. |

## The tests that changed after d566e0a1f
Tests that were only added, or only lost their expected failure, are left out.

| test | what changed and why | no longer caught | verdict |
| --- | --- | --- | --- |
| The twins' `RowRules`, for a timer in a gap | It had to miss no change, and could see the gap's end. From level 4 it goes by its record's timestamp (AU1). A first form also excused a clock that was known to be slow. That was not needed, and has been mended as the reader proposed. | A timer that misses a change because a clock went wrong in the gap ([TZ7](../bugs/bug-TZ7-a-timer-in-a-gap-misses-a-change.md)). Nothing tells that from a sound record which came earlier. Behind a `keyBy`, only a script has the clock that was known to be slow. | weaker but needed |
| `BroadcastStagesTest`, the two tests of TZ7 | They keep their assertions at level 3. At level 4 they assert the price of the timestamp, and a new case has a clock that was slow before. | The same. | weaker but needed |
| `BroadcastTurnsTest` | A window in a gap must have the price of its own round, and no longer that of the gap's end. | Nothing. | as strict |
| `BroadcastClocksTest.oneSoundEventEndsTheAllowance…` | It asserted the cause of AU2. Ten minutes now pass before the sound event. | A sound event in a gap that sees rows up to 0.4 s later, within ten minutes of a slow sender's. The job cannot tell who stamped it, and the manual allows those 0.4 s. | weaker but needed |
| `TicksTest` and `SourceWindowsTest`, with ticks out of reach | They asserted that a range goes on after 12 s, which was the bug OS3. They now assert the wait, its report, and the right rows afterwards. The case of a broker that hangs had no successor until this reading asked. | Nothing that is still wanted. | as strict |
| `JoinOrderTest.anEventThatAnOutageOfKafkaHeldUp…` | It waits 45 s in place of 30 s before the event that must be a question. Both cases have an election, after which a sound sender may hold records for that long (RD4). | A clock that first goes wrong within 45 s of an election. Its events go by their timestamps and can miss a change, where the join asked after 10 s. Such a record looks exactly like a held one. No case holds a stall without an election to its 10 s. | weaker but needed |
| `LaterPricesInABacklogTest.norIfItsWorkerDiesAgain…` | This test is new since d566e0a1f. Its second outage went from 4 s to 24 s, when a part of OD6's fix was taken back because it stalled every move. The product had passed the old form, which was taken to meet the open bug OD6b. | Later rows for a long backlog whose new owner restarts briefly. OD6b's expected failure has only one brief outage. The old form is now back beside the new one, and passes after all. | weaker and not needed, and since undone |
| The twins' `Batch`, for a late record | Behind a `keyBy` and a function, a late record of `joinAsOf` waits for its own time, and not for the watermark that it met. [The design](../decisions/late-records-take-turns.md#when-not-to-wait) has long said so. Both bounds of its lookup move. | Nothing. | as strict |
| The twins' `Silences` and watchdog, `TickChecker`, `TimersAfterInputTest`, and the re-aimed bugs of those timers | These are the changes of e726fbf4e, which [the last reading](second-reading-after-755f0dbef.md) accepted. This one agrees. | Ticks from a job with timers in a first stage, which now needs them. | as strict, and `TickChecker` weaker but needed |
| `TimersBeforeLaterEventsTest` | A false report is an assertion, where it was an exception. The expected failure of SX2a still takes only a missed report. Payments go to their key's partition of the moment. | Nothing. | as strict |
| `SimulationTest` | The expected failure on seed 974 is deleted (LF1). That seed is back in the search, and `StoredStateTest` has the case as a script. | Nothing. | as strict |
| The simulator's search for a producer, and `KafkaFailoverIT` | A partition that is short of replicas answers `UNREPLICATED`, as the adapter now does. The test allows that fault for this one call, where it was `UNAVAILABLE`. | Nothing. | as strict |
| `OperatorsDeadEndsTest`, the two tests of a first state | They are pinned to level 3, where UW2a stays open. `FirstStateTest` has level 4, with five shapes and exact results, and allows no refusal. | Nothing. | as strict |
| `BroadcastBacklogTest.aRangeThatIsBlockedThroughThem…` | It asserted a question after 32 MiB of changes, which was the bug WD1. Kafka now compacts first, and the rows are the same. `DroppedVersionsTest` has the case without compaction. | Nothing. | as strict |
| `MisleadingControlTest` (PB8b), `TimeThatPassesInAFaultTest` (KB8), `WaitForAPlanTest`, `LargeBroadcastChangesTest`, `UnreadKeyFieldsTest` | Each took either of two outcomes, or looked at less. They now require one outcome, an exit code, or the results too. | Nothing. | as strict |
| `LongCursorTest` | It uses the real route, with keys of up to 8 MiB, and checks which key arrives. | Nothing. | as strict |
| `ForeignTextTest` | It is split into `WorkerCountersTest` and `TerminalSafeJsonTest`. The second tries every control character on the filter that the commands now print through. | A command that leaves the filter out. The old test ran no command either. | as strict |
| `ChartIT`, `ChartValuesIT` | A pod's settings moved from a shared ConfigMap into its own template (PB7b). The tests follow the volume to its annotation, and give that text to the mock kubelet as a ConfigMap. | Nothing that was caught. No test has a real kubelet write that file. | as strict |
| `GuideTest.dropsRepeatsWithinAnHour` | The manual's example now counts its hour in event time, and the test holds that to the millisecond. PB2b keeps its expected failure. | Nothing. | as strict |
| `StaleRowsInTableOperatorsTest`, `GrownTableTest`, `LaterPricesInABacklogTest`, `TruthfulAnswersTest`, `WalkAfterPutsTest`, `SilentApiServerIT` | They are rearranged for more cases. Each old case remains, with its assertion. | Nothing. | as strict |
| `ExportedManifestTest` | The new field `SourcePosition.sentOffsets` is listed among those that an export leaves out. It holds only for the job that wrote it. | Nothing. | as strict |
| `BroadcastStallsTest` | It runs at levels 3 and 4, with the same assertions. Its planted bug had survived at level 4, where sound timestamps choose the same rows. | At level 4 alone, a range that seeks no later tick for a stalled table. The code is shared, so level 3 catches it. | as strict |
| The models `lastturn` and `turns` | The first gains a savepoint, a logged limit and a promise. In the second only a comment changed, so it still has the timers of level 3. | Nothing that was caught. No model has the rule of level 4 for a timer in a gap. | as strict |
| The planted bug `wait-for-lost-ticks` | It is now the right behaviour. Two bugs that go on without the ticks succeed it. | Nothing that is still a bug. | as strict |
| `pass-on-a-key-without-its-field` | A second check now stands behind the first, so the bug switches both off. | The loss of the first check alone, which gives no wrong answer. `UnreadKeyFieldsTest` has cases for the second. | as strict |
| Other planted bugs that were re-aimed | They follow edits and renamed tests. `sweep-a-row-that-a-late-delivery-needs` names another test, since a new owner now keeps rows for longer. `wait-no-longer-under-a-quota` names a new test, since it survived the first. `trust-a-second-copy-after-compaction` was inert, and was planted again. Each plants the same fault. | Nothing. | as strict |
| The golden formats | One field of `Request.ReachTurn` is retired. It was of level 4, which no release has. No sample lost a line. | Nothing. | as strict |
| The others, and their helpers | They have new arguments, moved helpers or added cases. No assertion changed. | Nothing. | as strict |

The reading covers main up to 66dfca473, and the work that ends in c46d63452, 15464781d, a91218c56 and ee457008c.
