# E1. Nothing was collected while a savepoint waited for its cut

**Fixed.** Rank 3, broken promise.

## How it showed
Found by a run of `tidewater chaos`.
In `chaos --job shop`, seed 867962, the job fell behind on crowded cores, and its savepoints found no cut. For 11 minutes no run was deleted and no journal trimmed.
The store grew to 375 MB in 26,000 files, for 0.6 MB of state, which fails P7. It may also explain the earlier failure of P7 in [K63](bug-K63-unexplained-failed-runs.md).

## Cause
The collector stood still from a savepoint's beginning to its cut. That can be 20 attempts, each new leader starts the count again, and the next savepoint may follow at once.

## Fix
It stands still only during an attempt, and does what it has put off as soon as one fails. An attempt's checkpoints are asked for after that, so they need nothing that was garbage then. It costs nothing.

## Test
`CollectionRacesTest.theJournalIsTrimmedWhileASavepointFindsNoCut` and `runsAreDeletedWhileASavepointFindsNoCut`. Both fail without the fix.

## Attacked
By reading, a worker takes an attempt's checkpoints only after a commit that follows the request, also for `--stop`, and no checkpoint is kept from one attempt to the next. So nothing that is collected between attempts can be in a savepoint.
200 seeds of each of the four jobs with savepoints passed.
With the fix taken out, both tests failed. The journal was also trimmed when the controllers were killed while the savepoint waited, and the next leader took it up.
