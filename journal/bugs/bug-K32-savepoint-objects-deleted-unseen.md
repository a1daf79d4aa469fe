# K32. A savepoint's objects could be deleted with no warning

**Fixed.** Rank 2, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and the simulator confirmed the first half: ten minutes after a savepoint had lost a run, its manifest or all its objects, its job had no problem.
The second half is that on a store whose listings lag, a savepoint could be deleted just as a job started from it.

## Cause
The leader audited only its job's own runs. A claim and a deletion rely on each seeing the other's mark in a listing.

## Fix
Every 60 collection intervals the leader reads the store's manifests, and `status` names a savepoint of its job that lacks a run, until that is mended or deleted. A job that has never taken a savepoint does not look.
A deletion now leaves a tombstone, so `status` also names a savepoint that has gone without one. `savepoint delete --force` writes the tombstone for it.

A claim and a deletion each trust a listing only if it has their own mark. Such a listing is no older than that mark, so at least one of the two sees the other's.

What it cost: an empty object stays for each deleted savepoint, and the control log's record of a savepoint has one more field. One that is deleted with an older build's command line is reported as gone.

What it does not cover: the control log remembers the last 16 savepoints. An older one, or one that an older build took, is missed only if the present leader has seen it. A store whose listings show a later write
before an earlier one can still hide a claim. Nobody watches the savepoints of a job that does not run.

## Test
`StoredStateTest.aSavepointThatLosesARunIsReportedUnasked` and `aSavepointThatVanishesWholeIsReportedUnasked` failed before the fix, and `aSavepointThatLosesItsManifestIsReportedByTheNextLeader` is new.
`CatalogTest` has a deletion and a claim whose listings lag.

## Attacked
A refused deletion was reported as a loss, and a forced deletion of a misspelt id succeeded. Both are [Q7](bug-Q7-untrue-answers-about-deleted-savepoints.md).
