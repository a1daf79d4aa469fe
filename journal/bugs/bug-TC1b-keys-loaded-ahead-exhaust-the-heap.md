# TC1b. Keys that were loaded ahead exhausted the heap

**Fixed.** Found in an outside test of 6e393418f, as TC1. No release has it.

**How it showed.** 6,000 keys had 100 bytes and 400 had 2 MB. A worker with a heap of 500 MB restarted with a backlog of one event for each small key, and then one for each large key. It died of `OutOfMemoryError`, and so did the next two.

**Cause.** `KeysAhead` charged each key what its samples had brought, and those count only loads of at most 4 KB. So it had 512 large values on their way, and `SstLoads` read them all before the loop saw the first.

**Fix.** A batch of `SstLoads` stops after 1 MiB, and reads the rest once the loop has taken that. `KeysAhead` also heeds the backend's guess at the loads in flight, which rises with the first large one. The second alone would come too late.

**Cost.** None for small keys, whose batches stay far below that size. A batch of large values crosses between the threads once for each MiB.

**Test.** `SstLoadsTest`.
