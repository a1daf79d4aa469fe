# K61. `lost-objects` tests only workers that have just restarted

**Open.** Rank check, weak check. `tidewater chaos` deletes the store's runs only after every worker has fetched fresh copies, so no real process is ever asked to mend the store from an old disk. The simulator's `LostRunsTest` and its fault `LOSE_OBJECTS` cover that case.

## How it showed
It was found by reading `Drills.lostObjects`.

## Cause
Since `d8e2156` the drill begins by restarting every worker with an empty disk. In the run that it was changed for, a storm had damaged a worker's copy of a run, nobody had noticed, and the drill then deleted the only other one.

## Fix
Nothing has been tried yet. Workers would have to find and replace a damaged copy without being asked for it. Then the restart can go. Until then, a second drill before the first storm could use workers that have run for a while.

## Test
There is none. A case that a drill leaves out makes no assertion fail.
