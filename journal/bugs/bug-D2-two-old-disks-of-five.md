# D2. Two old disks among five voters erased what the quorum had committed

**Fixed.** Rank 2, lost data.

## How it showed
Found by a reviewer who attacked the fix of [B2](bug-B2-old-broker-disk.md).
Two of five voters were down while the others created a topic. Two of those three came back with old disks, and formed a quorum with the two that were behind. The topic was gone, also once the whole voter was back.

## Cause
The `RollCall` went on once it had heard from enough voters to meet every majority. That assumed that only its own disk could be old.

## Fix
It waits for every other voter that has not been given up, unless the quorum commits without it. With three voters nothing changes.

**Cost.** After all machines of four or five voters have been rebooted, the cluster starts only once all are there, or with `--give-up`.

## Test
`FiveVotersIT` loses the topic without the fix.
