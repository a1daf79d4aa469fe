# LF1. A worker can be dismissed with the last copy of a file that the store has lost

**Fixed.** The ranges that need the file wait, and the job says that the store has lost it. No answer is wrong.

## How it showed
Seed 974 of the simulator's `LEDGER` failed on 809701207. The store lost its files, and all seven workers were restarted at that moment, while six were wanted. The ranges of w3 failed over before it was back, and it did not get them again, perhaps because the plan took them for empty. It was dismissed 0.4 s after the loss, and the leader noticed the loss 0.8 s later. The other workers uploaded their copies, but 23 files stayed lost.

## Cause
The leader dismisses a worker that has no range, without asking whether the store has the files of that worker's disk. A cure would keep it until an audit of the store has passed, or until its former ranges have landed.

## Fix
A worker that still has files of an earlier term does not exit until the leader's audit has told it that the store lacks nothing. That notice already existed, and already kept such files from being deleted. A worker that has had SIGTERM goes at once.

The cost is that a worker which is released within seconds of a restart leaves up to 5 s later, and stays while the store is away or lacks a file. We first meant to have the leader keep its last epoch, but a worker reports its old files only while it has no ranges, and a drained spare has no epoch.

## Test
`StoredStateTest.aWorkerThatIsReleasedAsItComesBackFirstUploadsWhatTheStoreHasLost` failed at four of its five timings before. The search of 2,000 seeds no longer leaves out seed 974. At first the wait was a whole `collection-interval`, however long (FK6); `RareAuditsTest` has that.
