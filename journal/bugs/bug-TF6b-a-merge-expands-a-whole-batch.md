# TF6b. Long map keys with a shared prefix exhaust the heap in a merge or a flush

**Fixed.** It took keys of 50 kB or more that compress very well.

## How it showed
It was found in an outside test, on real processes. One key's map got 3,000 entries whose keys were 100 kB of one letter and a number. A worker with a heap of 512 MB then ran out of memory up to three times, with no fault. 47b3386f1 crashed too.

## Cause
A merge reads 256 KB of each file at a time, and decompressed all those blocks at once. Such keys shrink 250 times, so one read could become 60 MB, for each file. Only the end of a segment bounded that,
and the fix of [KB5](bug-KB5-timers-with-a-long-shared-prefix-exhaust-the-heap.md) lets a segment of long names be very long. A scan of one key's map did the same.

With that mended, 8,000 keys of 50 kB still crashed a worker of 320 MB, now in its flush. That opened up to 4,096 of one key's groups at once, and each had a buffer of twice its name. Buffers that just fitted were not enough either.

## Fix
A block that is read with others stays compressed until the scan comes to it, and is then expanded into one array that the scan uses again.
A flush opens only as many groups as have 4 MB of names, and merges the others in stretches, as it already did for a hot key.

## Test
`SstFilesTest.aScanHoldsTheBlocksOfSuchNamesAsTheyLieInTheFile`. Without the fix its batch holds 4 MB.
`HotKeyFoldTest.manyUpdatesWithLongNamesDoNotEachGetACopyOfTheirName`. Without the fix it allocates over 100 MB.
