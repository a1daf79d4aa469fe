# Q7. Two untrue answers about deleted savepoints

**Fixed.** Rank 3, broken promise.

## How it showed
Both were found by a reviewer, in an attack on [K32](bug-K32-savepoint-objects-deleted-unseen.md), and tests confirmed them.

- A deletion was refused because a job had just started from the savepoint. `status` then said that the savepoint had gone although nobody had deleted it, and advised `savepoint delete --force`. That would have deleted the new job's state.
- `savepoint delete --force` with a misspelt id answered "Deleted", and left the savepoint that was meant.

## Cause
A refused deletion leaves its mark but no tombstone. And the way to give up a savepoint that has gone could not tell that from one that never was.

## Fix
A savepoint with a deletion's mark is not reported as gone. `savepoint delete --force` of an id that the store lacks still leaves the tombstone, but fails and says that nothing was deleted.

## Test
`StoredStateTest.aSavepointWhoseDeletionWasRefusedIsNotReportedAsGone` and `ImportTest.aSavepointThatHasVanishedIsGivenUpOnlyByForce` failed before the fix.

## Attacked
With the fix taken out, both tests failed. A savepoint whose deletion had been refused, and whose objects were then all removed, was reported as gone.
