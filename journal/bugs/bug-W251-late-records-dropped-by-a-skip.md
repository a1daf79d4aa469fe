# W251. A skip of all late records dropped those that the dead letters could have taken

**Fixed.** Rank 1, lost data.

## How it showed
Three late records waited behind a blocked one. `skip-record --dead-letter` made four dead letters. With `--all-late` too, it made one.

## Cause
`--all-late` was built for a stage with no dead letters, where each late record blocks. It dropped them without asking whether the stage had a topic for them.

## Fix
A late record is dropped only if its stage has no dead-letter topic. For a stage that has one, the leader logs no offsets at all, and the confirmation says where the records go. No format has changed.

## Test
`LateDeadLettersTest.aSkipOfAllThatAreLateKeepsEveryOneInTheDeadLetters`.
