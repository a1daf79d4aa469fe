# X43. A name that was abandoned in one stage later dropped another stage's state unasked

**Fixed.** Rank 2, lost data.

## How it showed
A tester of codecs suspected it, and a developer who had not written that code showed it.
Two stages kept a state `n`, and one gave it up with `--abandon-state n`. A later upgrade that dropped the other's by mistake was accepted. So it was for a field. It was shown with the comparison of schemas alone.

## Cause
All later code inherits the abandoned names, and a name stands for every stage.

## Fix
If code that had the name still kept the state or the field, dropping it needs `--abandon-state STAGE:NAME` as well. The refusal says so. A job that has already dropped it goes on.

## Test
`FieldChangesTest.aNameThatWasGivenUpInOneStageDoesNotDropAnotherStagesStateLater` and `norItsField`.

## Attacked
A new tester, on real processes, tried a rolling upgrade and a restore, which held. An import did not, which is [TF6](bug-TF6-import-with-a-shared-abandoned-name.md).
