# K9. An upgrade that renamed a record's field was accepted, and every total started from zero

**Fixed.** Rank 1, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
`totalWh` became `totalWattHours` in declared state. `upgrade` succeeded, and the next total was 1 where 11 was right.

## Cause
The comparison of formats allowed any field to be removed, and a rename is a removal and an addition.

## Fix
Code that lacks a stored field is refused unless `--abandon-state meter.totalWh` gives it up. The records between stages are treated in the same way, since some are in flight during an upgrade.
`LostFields` has three more rules.

- Once code that gave a field up has been at work, later code need not name it.
- Such a field cannot come back. Keys that were not written meanwhile would show old values, and the code that was allowed to erase it would not count as outdated.
- Earlier builds let fields go without asking. Their schemas lack the new flag `JobSchema.namesLostFields`, and a field of one of them that a later one of them lacks is gone already.

The cost is a new refusal, and one more field in stored schemas. The list of writers does not show that a job went back to earlier code. So a job that did so under an earlier build, and thereby dropped a field,
needs the option once. State that is not declared is still not checked. The test kit refuses such code too, so it gained `JobHarness.abandonState`.

## Test
`FieldChangesTest.aFieldIsRenamedOnlyIfTheOldNameIsGivenUp` and its neighbours, and `RecordUpgradeTest.aNewWorkerThatWouldEraseAFieldIsRefused`, fail without `LostFields`.
Run again on real processes, the upgrade was refused with the option to give, and the next total was 11.

## Attacked
A field that was given up could come back where its type was used a second time, which is [U3](bug-U3-field-returns-by-another-path.md). A whole state could too, which is [A16](bug-A16-abandoned-state-comes-back.md). Both are fixed.
