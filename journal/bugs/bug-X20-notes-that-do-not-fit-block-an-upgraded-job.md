# X20. Notes that did not fit blocked an upgraded job after a crash or a merge

**Fixed.** Rank 3, outage.

## How it showed
Found by a reviewer who attacked the fix of [K37](bug-K37-unchecked-state.md).
A worker with 400 ranges and 20 undeclared states is upgraded to code that keeps them as they are, and works. It is killed. A part of its ranges then block on the next worker with the same code.

## Cause
[K37](bug-K37-unchecked-state.md) limits the notes of a commit to 768 kB, and those of a range to 4 kB. What does not fit becomes one note that names the build which wrote it, and that blocks every other build, including the one at work.

## Fix
A restatement now has one copy of the notes that did not fit, and each range's indexes into it (`NoteRoom.restate`). Whoever closes the term puts them back. That covers any number of ranges, as long as their different notes come to 128 kB.
It costs two fields in a restatement, which are empty below 768 kB. An earlier build skips them, and finds the summary as before.

The other case needs ranges whose notes differ, as they do if a job makes up its states' names while it runs. A merge of two whose notes together pass 4 kB still drops some, and so does a crash with over 128 kB of different notes.
Once a note is gone the block is the only safe answer, unless an operator has vouched for the code. So the controller asks for that word before it admits a new build: whenever a stage has undeclared state, and whenever all its ranges' notes together would not fit in one (`Vouching`).

A build that needed no word can still be blocked, safely and with that advice, if it goes on to fill the notes with undeclared states of its own. That takes a build which declared all the earlier ones, or which took over from `f82a90be`.

## Test
`ManyNotesTest.aCrashAfterAnUpgradeBlocksNothing` fails without the fix. `UnnotedStateTest.aMergeOfRangesWithDifferentStatesBlocksNoUpgradedJob` has the merge, and `theLastOfManyStatesIsNotMisreadByOtherCode` the refusal by a running job.
