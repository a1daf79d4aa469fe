# UW2a. A source's first state still blocks it where it cannot be re-keyed

**Open.** It is what the fix of [UW2](bug-UW2-a-first-state-blocks-every-partition.md) has left. It takes a sender that spells keys unlike the job's codec. No answer is wrong.

## How it shows
A source with no state gets its first one below feature level 4, or in a start from a savepoint, or in a hand-written function that does not declare it. The new code is accepted, and each partition blocks at its first key in another spelling.

## Cause
Only a change of the graph at level 4 gives a checked source a front. A restore keeps its savepoint's stages, and code that declares nothing cannot be told from the code before it.

## Test
`OperatorsDeadEndsTest.alsoIfItsSendersSpellKeysUnlikeItsCodec` is expected to fail, at level 3.

## A way around it
Raise the level, declare the state, and add it by an upgrade. Or put it behind a `keyBy`.
