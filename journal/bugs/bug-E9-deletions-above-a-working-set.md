# E9. Deletions above a saved working set are not merged away within a day

**Fixed.** Rank 3, broken promise.

## How it showed
It was noted by a reviewer, in an attack on [K20](bug-K20-deleted-state-keeps-its-space.md), and then staged with `Merges` alone. Two days after a deletion no merge had begun. Without a working set beneath the deletion, one had.

## Cause
No merge may cross a working set, which could bring the deleted entry back. `WorkingSetSaver.isStale` moves it up only after enough writes or loads, and never for its age.

## Fix
Once a deletion above a working set is overdue, `Merges` drops that working set, which is only a copy and may itself have the deleted entry, and merges all the layers. `WorkingSetSaver` then saves a new one.
A merge now restarts the day only if it took in every layer with deletions. Before, any merge of the oldest layers did.

What it cost: once a day, a range that deletes entries has no saved working set for 15 to 45 s at the default `snapshot-age`. A failover in that time reads its pages from the store one by one.

## Test
`LineageTest.aDeletionAboveASavedWorkingSetIsMergedAwayAfterADay` was expected to fail, and passes.

## Attacked
With the day shortened to 0.7 s, 300 seeds of `LEDGER` and 150 of `ALARMS` dropped a working set for a merge about 200 times. No deleted entry came back, and every job came to rest.
