# K20. Deleted state kept its space and its bytes

**Fixed.** Rank 3, broken promise.

## How it showed
Found by an outside tester of release 0.1, who tested state and moves, and reported again by an outside tester of `6bfbb9f`.
On real processes, 98 MB were written and all deleted. After 152 snapshots and 48 merges, the store and the disk each had 99 MB.

## Cause
`MergePolicy.choose` sees only sizes, and deletions are small.

## Fix
A run's description now counts its cells and its deletions. A range's runs of 1 MiB or more are merged to the bottom when they have a deletion for every two other cells, and any runs when they have held a deletion for a day.
The second rule is for small state, and for one deletion that hides a whole collection or a large value.

What it cost: about two cells are rewritten for each deletion, and a range that deletes anything is rewritten once a day. Runs' descriptions have two more fields. The files are as they were.

What it does not cover: the day begins again when a range changes its owner. Deletions that an older build wrote are not counted until they are merged. Savepoints keep what they had.

## Test
`StoredStateTest.deletedStateGivesItsSpaceBack` was expected to fail, and passes. `MergePolicyTest` has both rules.
The first reproduction, run again, had 1 MB in the store and on the disk two minutes after the deletions.

## Attacked
A build that merged every deletion away after two seconds, and that failed if a merge to the bottom kept one, passed 150 seeds of each of `LEDGER`, `ALARMS`, `SAVED_LEDGER` and `STOPPED_ALARMS`, with over 5,000 such merges.
No deleted state came back, under splits, joins and savepoints. But deletions of entries that lie above a saved working set waited for the next working set, even past the day ([E9](bug-E9-deletions-above-a-working-set.md), now fixed).
