# E9. Deletions above a saved working set are not merged away within a day

**Open.** Rank 3, broken promise. In a quiet range with large maps or lists, a few deleted entries can keep their bytes in the store for longer than a day. If they must be gone by a date, export the state, import it, and start a new job from that.

## How it showed
It was noted in an attack on [K20](bug-K20-deleted-state-keeps-its-space.md), and then staged with `Merges` alone. Two days after a deletion no merge had begun. Without a working set beneath the deletion, one had.

## Cause
No merge may cross a working set, which could bring the deleted entry back. `WorkingSetSaver.isStale` moves it up only after enough writes or loads, and never for its age.

## Fix
Nothing has been tried yet. Call a working set stale once a deletion above it is overdue.

## Test
`LineageTest.aDeletionAboveASavedWorkingSetIsMergedAwayAfterADay` is expected to fail. It runs only the merges, so a fix in `WorkingSetSaver` must move it to the simulator.
