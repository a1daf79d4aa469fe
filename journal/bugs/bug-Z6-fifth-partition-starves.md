# Z6. Four partitions with very large batches could keep a fifth waiting for ever

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [M1](bug-M1-fifth-large-batch.md). A partition that finished a batch took its place again for the next, before the one that was waiting had asked again.

## Cause
`OpenBatches` gave a free place to whoever asked first, and a partition that has been turned away asks only once a second.

## Fix
Free places are held for the partitions that have been turned away, in that order, for as long as they go on asking.

**Cost.** A place can stand empty for a second, or for ten if the partition whose turn it is has moved to another worker.

## Test
`FetchedRecordsTest.aPlaceThatComesFreeGoesToThePartitionThatHasWaitedLongest` fails without the fix.

## Attacked
By reading, a partition that is first in line gets the next free place, and one that stops asking loses its turn after ten seconds. Nothing broke.
With the fix taken out, its test failed. Eight partitions, three of them with wide windows, asked once a second for 40 s. Each got through eight batches.
