# MV2. If a worker died while the store hung, the survivor's own ranges stopped too

**Fixed.** Rank 3, outage.

## How it showed
Found in an outside test of d85756c7. Two workers shared 24 partitions. The store was paused and one worker killed. The other's keys stood still for 120 s, until the store was resumed.

## Cause
Spills need only the disk, but shared a pool of 16 threads with the uploads and downloads of the ranges that had failed over. All 16 waited for the store.

## Fix
Work that needs no store has a pool of its own, `Tasks.Kind.LOCAL_WORK`: spills, their merges, deletions of local files, the disk's probe, and packing the answer to a fetch.

**Cost.** Up to 16 more threads, started on demand. Merges of spills and deletions now run at normal priority.

## Test
`HungStoreTest.theRangesOfADeadWorkerDoNotTakeTheThreadsThatTheSurvivorsOwnNeed`, with a planted bug. The simulator's store can now hang, and its hung tasks use up their pool. In the first case the longest wait is now 0.2 s.
