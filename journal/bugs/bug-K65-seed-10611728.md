# K65. The simulator's seed 10611728 does not catch up within its minute

**Fixed.** Rank 3, broken promise.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
At `6bfbb9f`, `./tidewater simulate --seed 10611728` ends with "P5: waiting for the job to catch up: a range is not at rest", with a lag of 565. An earlier build needed 58.8 s of the 60. A later one missed it with a lag of 30, while its range waited for memory and kept committing. No answer was wrong.
The same minute could hide a stall of 30 s in other seeds.

## Cause
[A range could write only twice its cache in the time of one flush](../decisions/overlapping-flushes.md). We did not find which commit pushed the seed over.

## Fix
A range whose cache is full now **spills**: it writes the commits that count to a run on its own disk, and their pages can leave memory at once. A spill is only for reading. It is never uploaded or restated, and the next snapshot takes its place.
So the store's speed no longer limits a range by its cache, but only by `snapshot-journal-bytes`, as it does every range.

The seed's own course changes with any change to the engine, so we also ran its scenario with no rescales and a flood of 9,000 events, half as many again as the simulator sends. Before, none of 8 runs caught up within the minute.
Now all 8 do, in 49 to 56 s. That is about 175 events a second, where the seed had 105, and needs 110.

The simulator's ledger job now also fails if no range moves for 30 s while it is catching up. It excuses only a publisher that says that it is waiting out earlier requests.

What it cost: while the cache is full, commits are written to the disk twice, and a miss looks in up to 32 more runs. If the disk damages a spill, reads of those keys wait for the snapshot, which begins at once.

## Test
`WriteBacklogTest.aFullCacheDoesNotWaitForTheStore` writes ten times the cache with the store cut off. `LateSeedTest` may no longer fail. The planted bug `read-past-a-spill` drops spills too early.

## Attacked
`SpillTest` has the store down. A spill that is then overwritten holds its keys up, `status` says so, and the count is right once the store is back. So it is if the range is told to move, and its old owner dies.
Spills also ran in 510 seeds in which ranges started from their ways back. Nothing broke.
