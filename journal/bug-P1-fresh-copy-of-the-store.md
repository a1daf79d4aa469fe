# P1. A fresh copy of the store still passes for it under a running worker, or on a new leader

**Open.** Rank 2, lost data. If a fresh copy of the store is mounted under a running worker, its snapshots go to the copy until a controller has challenged it, and that state is lost if the copy and the worker's disk are then both lost. Copy a store only while all the job's nodes are stopped, and keep such a copy and the worker's disk until `status` reports no lost run.

## How it showed
It is what the fix of [K2](bug-K2-store-copy.md) left. In the simulator the controllers were down, a copy was mounted under the one worker, and that took a snapshot.
The worker then lost its disk and got the right store back. Its range stayed blocked, and `status` named the lost run. With a leader the window is two collection intervals.

A leader that is started on a fresh and complete copy also takes it for the job's store, and deletes from it, although its running workers have the original.

## Cause
A copy has every object that a node knows to look for. A snapshot replaces the journal's spans in a lineage as soon as its own worker has found it in its store.
A leader cannot tell a copy from a store that has been moved on purpose.

## Fix
Nothing has been built yet, and two ways were weighed. A worker could keep the spans in its lineage until a leader has seen the run, but then no job could go on for long without a controller.
Or a directory store could notice that its device or inode has changed, and ask for a new challenge. That is cheap, but does nothing for S3 or for a leader.
The first is the direction, perhaps with the spans kept only as a way back, since nothing trims the journal while no controller leads.

## Test
`StoredStateTest.aFreshCopyThatIsMountedUnderARunningWorkerCostsNoState` and `WrongStoreTest.aLeaderThatIsStartedOnAFreshCopyDoesNotTakeItForTheStoreThatItsWorkersHave` are expected to fail.
