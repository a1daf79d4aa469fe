# Q10. Two readers of one partition shared a turn at very large batches

**Fixed.** Rank 3, outage.

## How it showed
It was noted by a reviewer, in a review of [Z10](bug-Z10-zstd-windows-outside-the-heap.md), and then staged with `OpenBatches` alone. Two ranges of one partition were in different batches, each with a wide window.
The one that had the place took it again for its next batch, and the other waited for as long as such batches came.

## Cause
`OpenBatches` kept turns by partition. Each read of the range that had the place ended the other's turn.

## Fix
Turns are kept by partition and batch. It cost nothing.

## Test
`FetchedRecordsTest.aReaderKeepsItsTurnWhileAnotherReadsTheSamePartitionElsewhere` fails without the fix.
