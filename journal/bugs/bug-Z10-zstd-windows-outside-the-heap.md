# Z10. Very large zstd batches can take over 500 MB outside a worker's heap

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [M1](bug-M1-fifth-large-batch.md). Reading deep inside four such batches took a process from 176 to 711 MB. Twelve took no more, and all of it was given back afterwards.

## Cause
`OpenBatches` keeps four decompressors, and each has a window of up to 128 MiB, which its batch's sender chooses. No budget counts them.

## Fix
A batch counts for three of the four places if any of its frames has a window over 32 MiB, so only one such is open at a time. `ZstdWindow` reads every frame's header, and takes what it cannot read for wide.
The windows that are kept so come to 160 MiB at most. One more can be in use for the length of a read.

**Cost.** Partitions with such batches take turns, a batch at a time, where four used to be read side by side.

## Test
In `FetchedRecordsTest`, `openBatchesTakeLittleMemoryOutsideTheHeap` measures 513 MiB without the fix and allows 256. `batchesWithAWideWindowAreOpenOneAtATimeAndEachHasItsTurn` fails without it too. `aWideWindowCannotHideBehindANarrowFrame` covers the headers.

## Attacked
With a wide batch counted as one, the two tests failed, the first with 513 MiB. Three partitions with wide windows and five with narrow ones asked once a second for 40 s, and each got through eight batches.
