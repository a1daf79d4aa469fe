# UW5. The advice for starting a stopped job with a new graph hangs

**Fixed.** `up` is refused and told to give `--graph-version 2`. With that it is silent for 180 s, and fails.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A job that was down for a weekend was started with one more stage.

## Cause
Only a controller with the old code can lead a change of the graph. `OwnCode.obstacleToJobIn` gives the same advice when there is none.

## Fix
The refusal says that the old code must lead the change, and how. `up --graph-version` fails at once with the same advice when no such leader is there.

## Test
`OperatorsDeadEndsTest.aJobThatIsDownAndGetsAnotherGraphIsToldToStartItsOldCodeAndUpgrade`.
