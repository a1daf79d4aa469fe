# K61. `lost-objects` tested only workers that had just restarted

**Fixed.** Rank check, weak check.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading `Drills.lostObjects`. No real process was ever asked to mend the store from a disk that it had been using.

## Cause
Since `d8e2156` the drill begins by restarting every worker with an empty disk. In the run that it was changed for, a storm had damaged a worker's copy of a run, nobody had noticed, and the drill then deleted the only other one.

## Fix
`LossesIT` now has that case on real processes: it deletes the runs under a worker that has never been restarted, damages them before a restart, and at last takes the worker's disk.
The drill itself is as it was. Workers now find a damaged local copy unasked ([K5](bug-K5-damage-in-the-store-goes-unseen.md)), but only within minutes, which a chaos run does not wait for.

## Test
`LossesIT.aWorkerThatWasNeverRestartedMendsLostRunsAndThenARestartedOneMendsDamagedOnes`.

## Attacked
With a worker that never uploads a lost run again, the test failed, since its wait of two minutes ran out. It passed with the upload. No other fault was tried.
