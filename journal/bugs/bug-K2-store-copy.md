# K2. A copy of the store passed for the store for ever

**Fixed.** Rank 1, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
A job was stopped and its store was copied to a new place. The controller was started on the new place and a worker on the old. The worker was admitted and saved its snapshots to the old place,
and nothing named it. Once the old place and the worker's disk were gone, its range was blocked for good.

## Cause
Both places had the latest marker. The first run that went to the old place made every listing unclean, and the marker is replaced only after a clean one.

## Fix
The leader writes a `StoreChallenge`, an empty object that no earlier copy can have. A worker is admitted only when it has found one that was begun after it asked. While the marker stands still,
all workers are challenged in every collection interval, and one that fails is named in `status` and counts no upload. The markers themselves were left as they are. Replacing them after an unclean listing would let
a leader with an incomplete copy make that copy the job's. Waiting for a new one at admission would lock out the worker that has a lost run's last copy.

If the leader cannot write a challenge, it admits the worker all the same, so that a store which takes no writes does not stop a failover. That worker uploads nothing until it has met a challenge.

An admission now waits for one small upload and its check, which workers that join together share. A worker that joins while the leader has no store cannot save snapshots until the leader has one,
and a leader that is started on an incomplete copy stops the snapshots of workers that have the original. There is one new message, and one new field in reports.

A node cannot tell, by itself, that a fresh copy has been mounted under it while it runs. That is now found out within two intervals of a leader being there, where it used to last for ever, and the worker puts its runs back when
its mount is mended. Only a confirmation of every upload by the controller would close that window, and a job must run on without one. A mirror that is kept up to date passes the challenges too, and shows only as lost runs.

## Test
`WrongStoreTest.workersThatAreRestartedOnTheOldPlaceOfAMovedStoreAreKeptOut`, `aCopyThatHasTakenARunIsFoundOutAndTheRunIsPutBack` and `aWorkerThatJoinsWhileNoChallengeCanBeWrittenUploadsNothingUntilItHasMetOne`
each fail without the fix. On real processes the worker of the first reproduction is now refused, and `status` says why.

## Attacked
Two attacks in the simulator succeeded: a fresh copy that is mounted under a running worker while no controller leads, and a leader that is started on one. The first loses committed state if the worker's disk goes too.
So a copy no longer passes for ever, but it could still pass. That rest has since been fixed, as [P1](bug-P1-fresh-copy-of-the-store.md).
