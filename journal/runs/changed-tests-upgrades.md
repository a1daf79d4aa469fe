# Changed tests: upgrades

Each was checked by somebody who did not write the change, unless it says otherwise.

| change | verdict |
| --- | --- |
| `RecordUpgradeTest` calls `abandonState` before it removes a field | As strict. The same results are asserted, and a new test holds the refusal without the call. |
| Its helper `obstacle` names two fields as abandoned | As strict. That excuses only a missing field, and the assertion about a field that returns with another type is unchanged. |
| `SharedFailoverTest` judges the first status that shows the failover, asking every millisecond | As strict. Both versions judge one status of that plan, and this one cannot take the next plan for it. It also asks more of the spare's joining. It still fails when failovers are not shared. |
| `DescribedFieldsTest.theDescriptionsNeverChange` has oneofs and constants in its text for Protobuf | Still an exact match, of a text that no release has stored. Not yet checked by a second reader. |
| `StagedUpgrade.upgradeOneWorker` starts a second new worker, and stops it after the drain | As strict. It asserts that the first got the ranges and waits until the second has gone, so each test starts from the same state as before. |
| `RejoiningTest` does the same around its rescale | As strict. It waits until the new worker has ranges and the second has gone, and no assertion changed. |
| `OldSavepointsTest` vouches for the two joins | The same answers are compared. It no longer shows that a join restores with no option, which is the refusal that U4 adds, and a new test holds that. |
| `FieldChangesTest` lost two expected failures | As strict. That of U4 is an ordinary test, which also checks the way out. That of K37 could not stay, since only a job's jar is hashed. `ChangedCodecTest` has the same change, `~number`, and five more. |
| `LiteFieldsTest` compares the detailed description with Protobuf's own | Stricter: the same equality for three more messages. Another test holds that the first description still names the same key. |
| `SavepointsIT` gives `--same-fields` before it expects the trial's refusal | Stricter. Both refusals are asserted. |
| `LocalClusterBugsIT` has two expected failures as ordinary tests, and `TestCluster` gives `--create-input` | As strict. The assertions are the same, the refusal of `up` is now checked too, and that test does not go through `TestCluster`. |
| `Trials.promote` started a second worker before every drain | Weaker. A wrong refusal of an ordinary drain would have passed, and a warm second could have taken a cold first's ranges. It now drains first, starts a second only after that refusal, and calls the refusal a broken promise if the code is the same. That change has had no second reader. |
| `UpgradeFailoverTest.aLoneWorkerWithTheNewCodeIsGivenNothingSoItsDeathStrandsNothing` no longer kills an old worker | That part asserted [X21](../bugs/bug-X21-lone-new-worker-is-never-used.md), and is now a test of the opposite. The rest is unchanged. No second reader yet. |
| `SavepointsIT` kills its upgrade once and runs it again | No assertion changed. No second reader yet. |
