# Z13. `--fresh-input` overruled `--same-input` in silence

**Fixed.** Rank 2, wrong answer.

## How it showed
It was found by a reviewer, in an attack on [K31](bug-K31-savepoint-with-no-topic-id.md). In the simulator, a job started from a savepoint with no topic ids, with both options, and counted the input's first records twice.
An operator would give both for a job with two inputs, of which one has been created again.

## Cause
If no input has a new name or a contradicting id, `--fresh-input` counts for all that have no id. `--same-input` was then not looked at, and K31's refusal did not say that the option is for all inputs.

## Fix
Both options together are refused in that case. That refusal and K31's name the way on, which is to give each new topic a new name. It costs nothing else.

## Test
`StoredStateTest.anInputThatIsVouchedForIsNotReadAgainBecauseAnotherIsSaidToBeFresh` has the counts 3, 4 and 5 for one new record without the fix.

## Attacked
`TwoInputsRestoreTest` has two inputs, and takes the way on that the refusal names. The old input goes on from its offset, and the renamed one is read from its start. Its stage must keep its name, with `named(...)`.
