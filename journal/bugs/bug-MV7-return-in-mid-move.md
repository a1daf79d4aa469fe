# MV7. A worker that comes back in mid-move may not get all that it had

**Open.** A worker that fails while it is both giving and gaining keys may get less than its share back when it returns. No answer is wrong.

## How it showed
`ManyReturnsTest` failed when the old owner that it killed had also gained keys in the grow, and `faa8b0cc4` made it pass over such workers. With that undone, a tenth of a partition stayed with another worker.

## Cause
A return moves only the keys that are on that worker's disk. `Leftovers.copiesOf` counts a stretch only if the worker has more than half of its bytes. In the test, the worker gets back the whole partition that it had held, and the tenth that it was gaining stays with the owner of the neighbouring keys.

## What is left
No fix was tried. The plan could also give it the keys that it was gaining, if they have not landed elsewhere. That would not be enough if the failover has returned them to the worker that they came from, where they need no copy.

## Test
`ManyReturnsTest.anOldOwnerThatComesBackInMidMoveDoesNotGetWhatItHadGivenAway` runs both ways. A worker that had gained must get nobody else's keys, and is allowed to fail only in getting all of its own.
