# E8. An old file with only part of a range is overwritten from a damaged store

**Open.** Rank 2, lost data. If a run is damaged in the store, and a restarted worker that has the last good copy of that part is given a wider range, it overwrites its copy, and the range blocks. Keep versions or backups of the store, and do not restart workers while `status` names a damaged run.

## How it showed
It was noted in an attack on [K5](bug-K5-damage-in-the-store-goes-unseen.md), and then staged with `RunCopy` alone. A disk had a sound copy of half a run, and the store's copy of that half was damaged. After the next term had fetched the whole run, the disk's half was damaged too.

## Cause
`RunCopy.tryLeftover` keeps an old file only if it has the whole layer intact. Otherwise it fetches every piece, and writes each without checking its blocks.

## Fix
Nothing has been tried yet. Check the old file segment by segment, and fetch only those that fail.

## Test
`RunCopyTest.theGoodPartOfAnOldFileIsNotOverwrittenFromADamagedStore` is expected to fail.
