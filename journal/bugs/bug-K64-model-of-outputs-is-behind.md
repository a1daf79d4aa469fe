# K64. The model of outputs lacks the publisher's shortcut

**Fixed.** Rank check, weak check.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading. `outputs.pml` last changed in `805ef1d`. `OutputQueue.proceedOnLatestCommit` came in `d8283fe`, and `bb195ff` then fixed a doubled batch in it.

## Cause
The code was changed and the model was not. Nothing in the build ties the two together.

## Fix
`outputs.pml` now has the shortcut: an owner whose evidence has lapsed may go on from its latest commit, and is not in doubt about records that it has never sent. It also has a waived journal, whose commits count although a finisher is at work, and a topic that is created again.

It still leaves out an output that loses its tail, and a new producer id. The simulator covers those.

## Test
`ModelsIT` searches the model, and removes each safeguard in turn. Without `waivedCommitIsNoEvidence` it finds the doubled batch of `bb195ff`. It also finds one without `shortcutOnlyIfNeverSent`, and without `nameTheTopicsId`.
