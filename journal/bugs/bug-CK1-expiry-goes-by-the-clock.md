# CK1. `--keep-savepoints` deleted newer savepoints after the clock went back

**Fixed.** A schedule keeps its newest savepoints, whatever the controller's clock said when each was taken.

## How it showed
Found in an outside test of the fixes that followed d85756c7, and repeated on 3c65c5910. With `--keep-savepoints 3`, the controller's clock went back an hour after savepoint 4. The job kept 2, 3, 4 and 8, and deleted 5, 6 and 7. A clock that had been ahead for a while did the same in the simulator.

## Cause
`Catalog.list` sorted by the time in the manifest, which is the leader's time of day, and expiry went by that order.

## Fix
Each savepoint gets a `sequence` in the control log and in its manifest, and the catalog sorts by that. It is one more than the last one's, or the time if that is more. A plain counter would not compare with older manifests, and would start again if an older build restated the log.
The time is the earlier of the leader's and the brokers', so one clock that is ahead does not put a job's savepoints after all other jobs' for good.

A clock that went back by about one interval also put the next savepoint off by as much. The scheduler now asks the monotonic clock too.

An import or a copy from a machine with a wrong clock cannot displace anything. A schedule counts only savepoints with its own label, an import has the label that it is given, and a copy keeps its sequence.
Savepoints that an earlier build took are still ordered among themselves by their times, since nothing else was recorded.

**Cost.** About eight bytes a savepoint, at any size of fleet.

## Test
In `SavepointScheduleTest`, `itKeepsTheNewestWhateverTheClockSaidWhenEachWasTaken` and `aClockThatGoesBackALittleDoesNotPutTheNextOff` fail without the fix. The first case, on real processes, now keeps 6, 7 and 8.
