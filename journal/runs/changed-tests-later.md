# Changed tests, from `620df1b` to `3ef61fa`

Somebody who wrote none of these changes read every place where a test or the simulator lost or changed a line. Tests that were only added were not judged.

| change | verdict |
| --- | --- |
| `JobErrorsTest` no longer expects a dead letter for an `InternalError` | **It was narrower, and is now as strict.** The dead letter was a bug. That error left five tests, and the new one threw it only from the function. Since `777ca1c` it must also block its event from an event-time function, a service and a hot key's codec, and fail only the read from a view. |
| `ForcedSkipTest` also splits, and restarts once more | Stricter. The old case is the first parameter, and the same assertions now cover a minute more. |
| The planted bug `lose-a-place-when-a-request-fails` patches another line | As strict. It still loses one place for each failure, and `ProgressChecker` still catches it. |
| `SimLoop` calls `Continuations.ofTrusted` | As strict. It is what `of` did. The stricter search for monitors that workers now make is not run by the simulator; `ContinuationsTest` and `EventLoopTest` cover it. |
| `WarmUpTest`'s fixture, `Enriching`, `ShopJob` and the promises' `Ledger` allow the warm-up | As strict. They had it by default, and a new test covers a job that has not allowed it. `Labelling` did not get it, and no test of it is about the warm-up. |
| `DescribedFieldsTest.theDescriptionsNeverChange` has oneofs and constants in its text for Protobuf | As strict. It is still an exact match, and `6bfbb9f` stored no such text. The texts for JSON and Avro are the same. |
| `LoneCopyIT` requires what K28 allowed to fail, on brokers with sessions of two minutes | Stricter. It could not fail before, and now also requires an answer once the broker is back. That a fenced broker need not answer rests on [an argument](../bugs/bug-K28-growth-known-to-one-broker.md), not on this test. |
| `Echo` says `acceptingCompaction()` for its compacted topic | As strict. `ForeignInputsIT` compacts unread records on purpose, and its assertions are the same. The other two topics keep the default, and `KafkaLossesTest` requires that to block. |
| `ContinuityTest` formats its disk with the quorum's log | As strict. No assertion changed, and a new test requires that a disk without that log is not proven. |
| `FinisherTest` gives its finisher a `Budget` | As strict. The room is the same, and the shared part is never exhausted in the old tests. |
| `SimulationTest.aJobThatIsStoppedAtASavepointLeavesItsHeirNothingToRepeat` runs 64 and 240 seeds, not 24 | Stricter about answers, since the old seeds are among them. Each rare situation must now come once in more seeds, but no fix made them rare: of 240 seeds of `STOPPED_ALARMS`, 12 and 4 reached the two when the test was written (`ce2a868`), and 11 and 6 do at `55684cd`. All 240 pass on both. |
| `StaleDiskIT`, `FieldChangesTest`, `TimeUnderFaultsTest` and `Nodes` moved code into helpers | As strict. The steps and assertions are the same. |
| `EditedMeterTest` (R7) and two tests of `ImportTest` (R5) no longer expect to fail | Stricter. The same assertions must hold, and the refusals must give their reasons. |
| `ImportTest.editsCountAndAListClosesItsGaps` corrects the export's count of cells | As strict. It removes lines on purpose, which is otherwise refused now. |
| `LocalClusterBugsIT.aShardThatRunsLaterStartsWhereTheImportBegan` (R4) | Stricter. Any refusal used to pass. Now the offsets that the refusal prints must give the right import. |
| `ImportIT` gives `--start=latest` no `--id` | As strict. The same export is compared, under the id that is printed. |
| `KafkaLossesTest` (K13, K14) no longer expects to fail | Stricter. Compaction must block with no wrong count, where any unhealthy job passed. `--abandon-job` is given only after the refusal has been required. |
| `StoredStateTest` (K31, K32) no longer expects to fail | Stricter. The refusal and the report must name their cause. A savepoint that vanishes whole is a new test that is expected to fail. |
| `OldSavepointsTest` gives `onTheSameInput()` | As strict about what is restored. It is a new step for users of 0.1, and `StoredStateTest` requires the refusal without it. |
| `BetweenStagesTest.aRecordThatAStrangerWritesAgainIsNotCounted` (K30) | Stricter. It requires the block, and the right count after the remedy. A stranger with a producer id is a new test that is expected to fail. |
| `StopAtSavepointTest` passes one more `false` to `Origin` | As strict. It is the new option, left off. |
| `Cleaner`, `RecordColumns` and `SimPartition` tell a reader what was compacted or has no producer id | As strict. The same records are hidden, and `OperatedLogContract` covers the report. The new `SimLog.findFirstSince` never fails or waits, so no seed tries a fault there. |
| `formats/numbers.txt` and `formats/samples.txt` | As strict. One line of each moved, and the others are new. |

## `TABLES` seed 9
At `2543fb3b` a deleted row was joined. The seed has a rollout, in which a simulated older build created the job at feature level 0. A load is proof against a replica that has lost a tombstone only
from level 1. The simulation already meant to leave that case out, but covered only a pinned level. Such a job now gets no election of a cleaned replica; it keeps all other faults, and seeds whose jobs are created at level 1 are unchanged.
That hid a wrong answer, so it was undone. The simulation is as it was, and [a load is now proof at every level](../decisions/feature-levels.md#fixes-that-need-no-level).
A second reader found the change as strict at level 1: no checker or draw has changed, and only the one seed in ten that has a rollout can be spared.
