# E1. Nothing is collected while a savepoint waits for its cut

**Open.** Rank 3, broken promise. While a savepoint cannot be cut, as when a later stage is behind, no run is deleted and no journal trimmed, so both grow for minutes, and without end if savepoints are asked for one after another. Let the job catch up before you try a failed savepoint again.

## How it showed
`chaos --job shop --seed 867962` failed P7 on `9d58f61`, on cores that another cluster used too. Its checker asks for a savepoint whenever none is under way, and none could be cut for eleven minutes.
The store grew to 375 MB in 26,000 files, and the savepoint that was then taken held 0.6 MB. One savepoint waited for 375 s before it failed. This may also be the failure of P7 in [K63](bug-K63-unexplained-failed-runs.md).

## Cause
`Collector.roots` gives nothing while a savepoint is being cut, also between two attempts. The limit on that is twenty times the cut's timeout, which grows with the time of a commit and the number of stages, and each new leader begins it again.

## Fix
Nothing has been tried yet. Only an attempt that is in flight can name a checkpoint that is older than the reports, so it is enough to keep the roots as of that attempt's start.

## Test
`CollectionRacesTest.theJournalIsTrimmedWhileASavepointFindsNoCut` is expected to fail.
