# F11. `tidewater chaos --job shop` gave no verdict if no savepoint was completed

**Fixed.** Rank check, weak check.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested gray failures, backlogs and long fault runs.
Seeds 7310001 and 7310003 ended with `IndexOutOfBoundsException`, and only `--check DIR` gave their verdicts.

## Cause
`Trial.finish` started the heir whether or not there was a savepoint, and `Saver.chooseOne` took an element of an empty list.

## Fix
The heir is left out if there is no savepoint. Such a run still fails, now with a verdict: "This run proves too little: no job started from a savepoint". It cost nothing.

## Test
`SaverTest` fails with that exception without the guard. `ShopVerdictTest.aRunInWhichNoJobStartedFromASavepointProvesTooLittle` shows that the run cannot pass.
The two seeds were not run again: they completed no savepoint because their machine was saturated, which a seed does not repeat.
