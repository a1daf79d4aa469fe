# TC2b. A rescale can exhaust a small heap if many large values follow small ones

**Open.** Found in an outside test of 6e393418f, as TC2. 47b3386f1 has it too. No data is lost, and all results come once the worker has restarted.

**How it shows.** 6,000 keys have 100 bytes and 700 have 2 MB, and the heaps have 500 MB. Just after `rescale 2` there is one event for each small key, and then one for each large key. Both workers died of `OutOfMemoryError`, three or four times in all.
With [TC1b](bug-TC1b-keys-loaded-ahead-exhaust-the-heap.md) fixed, the old owner lived in one run, and the new one died once. With heaps of 2 GB nobody died.

**Cause,** by reading and not from a heap dump. Reads of the store are bounded only in number. While the old owner is slow to answer, `HedgedReads` starts up to 128 of them, and `SstLoads` runs them all at once.

**What a fix needs.** A guess from earlier answers comes too late, since the reads have begun before the first large one returns. A read learns its block's size from the index, and would have to wait there for room.

**Test.** `SstLoadsTest.fewLargeValuesAreReadFromTheStoreAtOnce` is expected to fail.
