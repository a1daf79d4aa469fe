# MV7. A worker that comes back in mid-move may not get all that it had

**Open.** A worker that fails while it is both giving and gaining keys may get less than its share back when it returns. No answer is wrong.

## How it showed
`ManyReturnsTest` failed when the old owner that it killed had also gained keys in the grow, and `faa8b0cc4` made it pass over such workers. With that undone, a tenth of a partition stayed with another worker.

## Cause
A return moves only the keys that are on that worker's disk. Those that it was gaining probably were not there yet; the plan was not traced.

## What is left
No fix was tried. The plan could also give it the keys that it was gaining, if they have not landed elsewhere.

## Test
`ManyReturnsTest.anOldOwnerThatComesBackInMidMoveDoesNotGetWhatItHadGivenAway` runs both ways. A worker that had gained must get nobody else's keys, and is allowed to fail only in getting all of its own.
