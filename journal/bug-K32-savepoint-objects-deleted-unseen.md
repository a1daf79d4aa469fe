# K32. A savepoint's objects can be deleted with no warning

**Open.** Rank 2, lost data. Nothing warns you when somebody else deletes a savepoint's objects, and on a store whose listings lag, a savepoint can be deleted just as a job starts from it. Check `savepoint list` regularly, keep lifecycle rules away from the store, and mount NFS with `noac` and `lookupcache=none`.

## How it showed
It was found by reading, and the simulator confirms the first half: ten minutes after a savepoint lost a run, its job had no problem.

## Cause
The leader audits only its job's own runs. A claim and a deletion rely on each seeing the other's mark in a listing.

## Fix
Nothing has been tried yet. Let the leader audit its job's savepoints as it does its runs. Test a store at the start, by writing, listing and deleting, and refuse one that fails.

## Test
`StoredStateTest.aSavepointThatLosesARunIsReportedUnasked`, in the simulator, is expected to fail. A store whose listings lag has no test.
