# K31. A savepoint with no topic id is restored on any topic of that name

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and the simulator confirms it: of three records in the new topic, the job counted only the last.

## Cause
`StageStart` refuses a topic only if its id contradicts the saved one, or if it lacks a saved offset.

## Fix
A savepoint that has no id for an input is refused until the operator says which topic that is, with `--same-input` or `--fresh-input`. One whose offsets are all 0 needs neither, since it skips nothing.
So a restore from 0.1, or from an import without `--bootstrap`, needs one more option. The operator's word cannot be checked. Timestamps could not decide it, since producers choose them.

## Test
`StoredStateTest.aSavepointWithNoTopicIdIsNotRestoredUnaskedOnAnotherTopic` failed before the fix. `aSavepointWithNoTopicIdIsRestoredOnAnOperatorsWord` and `OldSavepointsTest`, with real savepoints of 0.1, take the way on.

## Attacked
With the fix taken out, its test failed. `--same-input` was ignored when it came with `--fresh-input`: see [Z13](bug-Z13-same-input-was-overruled.md).
