# C8. After `accept-store`, the savepoint that a job still read was shown as unused

**Fixed.** Rank 2, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
The store was put back from a backup that was older than the job. The job's savepoint was then shown as unused, and deleting it destroyed the job's state.

## Cause
The claim is an object in the store, and was written only before the job's first plan.

## Fix
Each audit lists the savepoint's objects while the job reads any of them. If that listing has the manifest and no claim of this job, the leader writes the claim again. This costs nothing otherwise.
A store that has been put back knows nothing of the job until `accept-store` has been run and one `collection-interval` has passed, so delete no savepoint before that.

## Test
`StopAtSavepointTest.aClaimThatTheStoreHasLostIsMadeAgain` fails without the fix. In the first reproduction the deletion is now refused.

## Attacked
On real processes the claim alone was deleted twice, the second time with a restart of the controller. The deletion of the savepoint was refused afterwards, and every result was right.
