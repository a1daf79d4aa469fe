# K64. The model of outputs lacks the publisher's shortcut

**Open.** Rank check, weak check. The Spin model of outputs does not have the publisher's shortcut of going on from its latest commit, in which a doubled batch has already been found, nor re-created outputs, lost tails or a waived journal. Only the simulator and unit tests cover those.

## How it showed
It was found by reading. `outputs.pml` last changed in `805ef1d`. `OutputQueue.proceedOnLatestCommit` came in `d8283fe`, and `bb195ff` then fixed a doubled batch in it.

## Cause
The code was changed and the model was not. Nothing in the build ties the two together.

## Fix
Nothing has been tried yet. Add the shortcut and a waived commit to `outputs.pml`, with a safeguard whose removal brings back the bug of `bb195ff`.

## Test
There is none. A model that lacks a rule passes, and looking for the rule's name in it would test nothing.
