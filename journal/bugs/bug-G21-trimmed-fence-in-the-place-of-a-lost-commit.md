# G21. A worker missed a fence in a lost commit's place once that was trimmed

**Fixed.** Rank 3, wrong answer.

## How it showed
It was found by a reviewer, in an attack on [G10](bug-G10-fence-in-the-place-of-a-lost-commit.md), in the simulator. The paused worker's journal was given to a new term, and trimmed up to the very offset that the worker expected next. The worker woke, committed among the new term's records, and published a dead letter a second time.

## Cause
A trimmed place shows nothing, so the worker read only the gap before its commit, and took nothing there but its own fence as a reason to stop. The controller trims that far when the new term's recovery point lies there.

## Fix
A commit of a later term now counts as a fence, since a journal is given to that term only after the fence. It costs nothing.

## Test
`LostTailsTest.aLaterTermsCommitStopsTheWorkerOnceSuchAFenceHasBeenTrimmed` had the dead letter twice without the fix. The test does the trimming itself.
