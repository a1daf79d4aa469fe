# OD8b. Thousands of keys that saw ahead give the rest of a backlog later rows

**Open.** It is what is left of [OD8](bug-OD8-one-missing-row-gives-all-keys-later-rows.md). The job is healthy.

## How it shows
In one backlog of one range, the calls of over 4,096 keys fail on a missing row and are shown the latest table. Or over 256 keys are in a backfill while the table changes. The range's other keys may then see that table too, until the range has caught up.

## Cause
Each commit lists the keys that are ahead, so their number is bounded. `KeyFloors.raiseAhead` takes any further floor for one that the whole range has come to.

## What a fix needs
The floor must be in its key's state, and something must delete it again. [The decision](../decisions/floors-that-are-ahead.md) says why that was not built.

## Test
`LaterPricesInABacklogTest.soDoMoreThanARangeCanKeepAhead` is expected to fail.

## A way around it
Have the function give a result or a dead letter for a missing row, instead of throwing.
