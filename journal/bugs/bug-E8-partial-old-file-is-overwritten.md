# E8. An old file with only part of a range is overwritten from a damaged store

**Fixed.** Rank 2, lost data.

## How it showed
It was noted by a reviewer, in an attack on [K5](bug-K5-damage-in-the-store-goes-unseen.md), and then staged with `RunCopy` alone. A disk had a sound copy of half a run, and the store's copy of that half was damaged. After the next term had fetched the whole run, the disk's half was damaged too.

## Cause
`RunCopy.tryLeftover` keeps an old file only if it has the whole layer intact. Otherwise it fetches every piece, and writes each without checking its blocks.

## Fix
Whenever the disk may have some of a run, `RunGaps` goes through that file block by block, and only the blocks that are missing or fail their checksums are fetched.
That also covers a file of the same term, such as the half that a worker has when it takes over the other half. Two copies that are damaged in different blocks now make a good one, which the worker then uploads.

What it cost: such a file is read once before the copy begins, and less is fetched. A block can only be found through its segment's index, so a segment whose index is damaged on the disk is fetched whole.

## Test
`RunCopyTest.theGoodPartOfAnOldFileIsNotOverwrittenFromADamagedStore` was expected to fail, and passes. `twoCopiesThatAreDamagedInDifferentBlocksMakeAGoodOne` is new.

## Attacked
It was read, and ran in all the seeds of the attack on [Q8](bug-Q8-replica-under-a-running-worker.md), with their flipped bits and failing disks. Nothing broke.
A block whose read fails only once counts as damaged, and is fetched.
