# Z10. Very large zstd batches can take over 500 MB outside a worker's heap

**Open.** Rank 3, outage. Four partitions whose batches were packed with zstd's largest window, as at level 22, and unpack to over 128 MiB each, take 530 MB outside the heap, so a container with less to spare is killed. Leave a worker 700 MB beyond its usual needs, or keep such producers from its input.

## How it showed
It was found in an attack on [M1](bug-M1-fifth-large-batch.md). Reading deep inside four such batches took a process from 176 to 711 MB. Twelve took no more, and all of it was given back afterwards.

## Cause
`OpenBatches` keeps four decompressors, and each has a window of up to 128 MiB, which its batch's sender chooses. No budget counts them.

## Fix
Nothing has been tried yet. A place could count by its window, so that only one such batch is open at a time. A batch may have many frames, so the window must be bounded in the decompressor and not read from the first header.

## Test
`FetchedRecordsTest.openBatchesTakeLittleMemoryOutsideTheHeap`, on Linux.
