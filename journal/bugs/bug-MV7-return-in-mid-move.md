# MV7. A worker that comes back in mid-move may not get all that it had

**Fixed.** A worker that failed while it was both giving and gaining keys got less than its share back when it returned. No answer was wrong.

## How it showed
`ManyReturnsTest` failed when the old owner that it killed had also gained keys in the grow. A tenth of a partition stayed with another worker.

## Cause
A return moved only the keys that were on that worker's disk, and most of what it had been gaining was not there yet.

## Fix
`LastRanges` notes which ranges were still arriving when a term ended. The plan for a worker's return counts those as its own, after any real copy, so the move goes on.
A worker that had nothing but such ranges has no claim. A restart of the whole job still goes by the disks alone, since it must copy as little as it can.

## Test
`ManyReturnsTest.anOldOwnerThatComesBackInMidMoveDoesNotGetWhatItHadGivenAway`, which now requires all of its keys both ways.
