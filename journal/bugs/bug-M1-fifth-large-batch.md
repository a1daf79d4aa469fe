# M1. More than four partitions with very large batches took quadratic time

**Fixed.** Rank 3, outage.

## How it showed
Found by a reviewer who attacked the fix of [A5](bug-A5-batch-over-64-mib.md).
Sixteen partitions each had one zstd batch of 140 KB that unpacks to 900 MB. After three minutes their worker had 58% of the results, and was getting slower.
A batch of a megabyte can unpack to some 30 GB, and five of those would have taken days. It was found in an attack on [A5](bug-A5-batch-over-64-mib.md).

## Cause
`OpenBatches` keeps its place in four batches. Every read of a further one unpacked its batch from the start, on the thread that the four needed too.

## Fix
A read that finds no place free passes over 64 MiB at most. If that is not enough, it is answered as unavailable, and is tried again after a second. A place comes free when its batch ends, or after ten seconds without a read.

What it cost: such a partition stands still until it has a place, and `status` says so. Places are [given out in turn](bug-Z6-fifth-partition-starves.md).

## Test
`FetchedRecordsTest.aFifthPartitionWaitsForAPlaceAndDoesNotUnpackAVeryLargeBatchAgainForEachRead`, which fails without the fix, and `rangesThatStandStillInVeryLargeBatchesLoseTheirPlaces`.
In the first reproduction, run again, all 144,000 results came within 70 s, and were right. The machine was crowded in both runs.

## Attacked
A fifth partition could starve, which is [Z6](bug-Z6-fifth-partition-starves.md).

The decompressors' windows were in no budget, which is [Z10](bug-Z10-zstd-windows-outside-the-heap.md).
