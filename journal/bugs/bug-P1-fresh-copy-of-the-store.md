# P1. A fresh copy of the store passed for it under a running worker, or on a new leader

**Fixed.** Rank 2, lost data.

## How it showed
Found by a reviewer who attacked the fix of [K2](bug-K2-store-copy.md).
It is what the fix of [K2](bug-K2-store-copy.md) left. In the simulator the controllers were down, a copy was mounted under the one worker, and that took a snapshot.
The worker then lost its disk and got the right store back. Its range stayed blocked, and `status` named the lost run.

A leader that was started on a fresh and complete copy also took it for the job's store, and deleted from it, although its running workers had the original.

## Cause
A copy has every object that a node knows to look for. A leader did not ask whether its workers had the same store.

## Fix
- `PlaceWatch` remembers where a node last found its marker: the device and inode of a directory, or the object's `Last-Modified` in S3. A worker that sees this change counts no upload
  until it has the old store back, or a leader has written a marker or a challenge to the new one.
- A leader that is new, or whose own store has changed in that way, challenges its workers. It deletes nothing, keeps the marker and completes no savepoint until one of them has met the challenge and none
  disputes it. A worker disputes it if its own store has not changed and lacks it. A store that is moved with all nodes stopped passes, since no worker of the old place is left.
- After any worker has reported a wrong store, `status` is not healthy until the store has been audited again. It used to be for up to one interval, while a run was missing.

What it cost: one `stat` of the directory for each check, and in S3 one more `HEAD` for each node and interval. A new leader writes one challenge. A directory that is mounted again under another device number stops
its workers' snapshots until a leader next writes to it. Reports have one more field.

What it does not cover: a replica that keeps the inode and device, or the objects' times, and that takes the store's place under a running worker. It is found out only by the next marker or challenge, as before.
A mirror that is kept up to date passes those too. That was [Q8](bug-Q8-replica-under-a-running-worker.md), whose fix rebuilds such runs from the journal.

## Test
`StoredStateTest.aFreshCopyThatIsMountedUnderARunningWorkerCostsNoState` and `WrongStoreTest.aLeaderThatIsStartedOnAFreshCopyDoesNotTakeItForTheStoreThatItsWorkersHave` were expected to fail, and pass.
`WrongStoreTest` also mounts a copy under a running leader, mounts the store again under all nodes, and moves it. `GuardedStoreTest` has a bucket's times, and `DirectoryStoreTest` a real directory's inode.

## Attacked
The replica that keeps the inode or the times did block a range, until [Q8](bug-Q8-replica-under-a-running-worker.md) was fixed.
By reading, a leader with no live worker, or whose workers all have a wrong store, takes its own as shared, and so goes on collecting. A file system that gave the directory a new inode more often than once in each
`collection-interval` would stop its workers' snapshots, with `status` naming the store. None was at hand to try.
