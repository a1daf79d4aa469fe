# K32. A savepoint's objects can be deleted with no warning

**Open.** Rank 2, lost data. Nothing warns you when somebody else deletes a savepoint's manifest or all its objects, and on a store whose listings lag, a savepoint can be deleted just as a job starts from it. Check `savepoint list` regularly, keep lifecycle rules away from the store, and mount NFS with `noac` and `lookupcache=none`.

## How it showed
It was found by reading, and the simulator confirms the first half: ten minutes after a savepoint lost a run, its job had no problem.

## Cause
The leader audits only its job's own runs. A claim and a deletion rely on each seeing the other's mark in a listing.

## Fix
It is partly fixed. Every 60 collection intervals the leader reads the store's manifests, and `status` names a savepoint of its job that lacks a run, until that is mended or deleted. A job that has never taken a savepoint does not look.

A savepoint that has vanished whole looks like one that `savepoint delete --store` has removed, so a deletion would have to leave a trace. Nothing has been tried for listings that lag. A node could test its store at the start, by writing, listing and deleting.

## Test
`StoredStateTest.aSavepointThatLosesARunIsReportedUnasked` failed before the fix. `aSavepointThatVanishesWholeIsReportedUnasked` is expected to fail. A store whose listings lag has no test.
