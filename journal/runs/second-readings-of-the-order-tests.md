# Second readings of the tests that the fixes of order changed

A test that is changed must stay as strict, and somebody who did not change it checks that. These are the verdicts on the tests that changed with ticks, cuts and turns.

| commit | test | change | verdict |
| --- | --- | --- | --- |
| bbb99076d | `JoinBacklogTest.assertNothingIsKept` | It lets four minutes pass first. | As strict. A join now keeps rows for three minutes in every mode, and the test still shows that they go. |
| 12c41c894 | `HttpSchemaRegistryTest`, `TtlTest` | A fixture answers one more path, and a helper is split. | As strict. No assertion changed. |
| 96b8e4ad7 | `BroadcastStagesTest.aKeyThatHasSeenALaterTableKeepsItAndNobodyIsAsked` | Its expected failure is gone, and nothing asserts the right rows. | Weaker. Since 6a13ac9c2 it asserts them, under a new name. |
| 2d5ffd19b | two `itAsksAbout` tests of `BroadcastBacklogTest` | They run at level 2, and have counterparts at level 3 that assert the row and that nobody is asked. | As strict. |
| 2d5ffd19b | `BroadcastClocksTest` | Ticks now cover its pauses and failovers, so its cases also run in a gap. | As strict. Without the added cases, the rule for gaps would have lost its tests. |
| 39b731900 | `MovedKeysLatenessTest` | An event that a backlog counted is now late in both runs. | As strict. The answer changes on purpose: a job that kept up cannot count that event, and the twins must agree. |
| 39b731900 | `ErasureInputsTest`, `HeldCorrectionsTest` | They stop the controllers too, and expect the same. | As strict. They need a growth with no cut, and a new case has one with a cut. |
| 39b731900 | `IsLateAfterAGrowthTest` | One case asks `isLateEvent()` and takes any order. | As strict, since the other case now asserts the exact order with and without a growth. |
| 39b731900 | `RecoveredFallbacksTest` | The store refuses copies of the control log. | As strict. The stale copy that it needs no longer comes about by itself. |
| 98bafe0e9 | `OperationsTest.theJobFollowsItsLoadWithinBounds` | Its rate counts events, and it expects no shrink for 15 s instead of 60. | As strict for the new policy, which shrinks after five windows of 4 s. |
| 98bafe0e9 | `LoadPolicyTest` | It has a new model of load, and new limits on shortfalls and harmful shrinks. | Stricter there, but weaker on rescales in a day: 6 instead of 0 for `QUARTER_HOURS`, 12 instead of 5 for `HALF_HOURLY_SURGE`, and 16 instead of 4 for `BATCHES`. That was accepted, since the policy must now follow within a minute. |
| 98bafe0e9 | `AutoscalingTest` | While it was written, a slow release went from 7 workers in 25 s to 8 in 60 s, and from at most 9 to at most 10. A hot key was watched for 60 s instead of 100. | The first is weaker: the policy has 6 after 25 s. It is accepted, since the requirement is a minute. The other two pass as they first were, and have been put back. |
| 29c7ed695 | `OutOfMemoryMarkIT` | It exhausts the real heap, and names the directory in three ways. | Stricter. |
| de2cf6c52 | `MarkChecker`, `BroadcastBacklogTest` | The checker passes over a new kind of mark, which has no watermark. An expected failure becomes an assertion. | As strict. |
| cd7aef7c8 | `JoinOrderBehindAStageTest` | The question about a held change is asserted at level 2. At level 3 the rows are, with and without an answer. | As strict. The question goes on purpose. |
| cd7aef7c8 | `JoinOrderTest` | The case of a key that must not go back pauses the controllers too. KN1a's expected failure asserts the stated rule. | As strict. The case needs a gap, and has the same rows. |
| 6a13ac9c2 | `BroadcastStagesTest` | Expected failures and a lower bound become equality with calm. | Stricter. |
| d0f7ea022 | `JoinOrderTest`, `JoinOrderBehindAStageTest` | A key's floor is asserted in a backlog with ticks. In a gap, a sound event behind an early stamp must now get its own row. | As strict, for a narrower promise: in a gap a key may go back, as in 9d552cb60. The old cases had asserted a row that breaks PR85. |
| cb527ca06 | the twins' `Witnesses`, after seed 371 | An input that grows while no controller runs is in a gap. | Justified. No node reads the new partitions then, and [the guarantees](../../docs/guarantees.md#the-order-of-two-topics) list that gap. It is a little wider than it need be, since it also covers the job's other inputs. |
| d1a6ab09e | the twins' `Witnesses`, after seed 67 | A raise counts from when the level is in force. | Justified. Nobody writes ticks before then. It takes the job's word for that, but `TURNS_AFTER_A_RAISE` stops doing so after six seconds, so a raise that never came into force would fail there. |
| f63a131ad | the twins' `RowRules` | A timer in a gap may see the gap's end, and may no longer miss a change there. | Justified as a changed promise, which the manual states. It is stricter on misses and weaker on later rows. It also excuses events in that gap, even at a lookup in an earlier stage, which other recipes still hold to one second. |
| e819327c8 | `InputSimulation`, after seed 125 | A restored job may begin with a working set. | Justified. Incremental savepoints keep those on purpose, and the check still wants the very file that the job had at the cut. |
| 3c5bb24d5 | `StalledPartitionRemediesTest` | Deposed leaders fail their waiting writers. | Justified where the test limits the others' wait, since a commit with no answer waits for its timeout whatever the doubt. But the helper is shared, so a test with no such limit lost that fault too. It has it again. |
| cc4f912c3 | `SilentMemberTest` | It allows the store half as many runs again after two minutes. | The history has no stricter form to compare with. Neither of its planted bugs showed that this bound notices a collector which deletes nothing. A third now does. |
| 97258c1ac | `FeatureLevelsTest`, `GrownTableTest`, `VersionLoadTest`, `OutputIdsTest`, `RecordsInPartsTest`, `HeldBackOutputTest`, `BatchesTest`, `EarlierBuildsIT` | Cases at level 0 move to level 1, or reach the same state by an upgrade of the job. | As strict. |
| 97258c1ac | five tests of level 0 | They are deleted. | Justified, since their behaviour is gone. The controller's own rewrite is still tested with full disks. But the two gates that close a term of f82a90be have no planted bug, and the simulator can no longer leave them such a term. Only `EarlierBuildsIT` reaches them. |
