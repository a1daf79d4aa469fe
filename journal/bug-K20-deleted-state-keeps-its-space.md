# K20. Deleted state keeps its space and its bytes

**Open.** Rank 3, broken promise. State that a job deletes or lets expire stays in the store and on disks until about as much has been written again. Size the store and the disks for the most state that the job has ever had, and do not count on a deletion to erase anything.

## How it showed
On real processes, 98 MB were written and all deleted. After 152 snapshots and 48 merges, the store and the disk each had 99 MB.

## Cause
`MergePolicy.choose` sees only sizes, and deletions are small.

## Fix
Nothing has been tried yet. Count the deletions in a run, and merge to the bottom when they are a large share of the keys beneath them, or older than some limit.

## Test
`StoredStateTest.deletedStateGivesItsSpaceBack`, in the simulator, is expected to fail.
