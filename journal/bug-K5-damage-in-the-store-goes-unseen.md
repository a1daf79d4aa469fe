# K5. Damage in the store goes unseen, and a restart destroys the last good copy

**Open.** Rank 2, lost data. Bytes that change in a stored object are not noticed until it is needed, when a restarted worker has given up its own good copy, and a damaged savepoint is listed as complete. Use a store that keeps checksums, such as S3, and export each savepoint that you rely on, which reads all of it.

## How it showed
On real processes, four bytes of a run were changed in the store. The job stayed healthy. Its worker was restarted with a disk that had a good copy, and the range was then blocked for good: "damaged and no good copy is left". No wrong answer was given.

## Cause
`StoreAudit` and `Catalog` compare only lengths. A new term copies a run from the store over its own leftover, and `Repairs` is told only of runs that are missing or short.

## Fix
Nothing has been tried yet. Try an intact leftover before the store, and keep it until the store's copy has been read whole. Upload a good copy when a read finds a bad one. Scrub runs and savepoints slowly, or compare the store's own checksums.

## Test
Two tests of `StoredStateTest`, in the simulator, are expected to fail: `aWorkerThatRestartsKeepsItsGoodCopyOfARunThatIsDamagedInTheStore` and `aDamagedSavepointIsNotCalledComplete`.
