# B2. A broker with an old disk voted at once, and acknowledged events were erased

**Fixed.** Rank 1, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who checked the promises on real processes under faults.
One of three `tidewater broker`s was paused or down while the others went on. Those two crashed, and one came back with an old copy of its disk. It formed a quorum with the one
that was behind, and the intact broker then cut its logs back. This was also reported as K1.

## Cause
Only an empty disk was held at the roll call. An old one has the id that its vote belongs to.

## Fix
Nothing on a disk can show that it is old, and with the third broker away the second cannot tell either. So a safe start has to wait for the third, unless something outside the disk vouches for it.
`Continuity` does that for an ordinary restart. A running node counts ticks, fifty a second, on its disk and in `/dev/shm`, with the inode of `meta.properties`. If both agree, the node starts at once.

Any other disk is held at the `RollCall`. It goes on when the quorum commits a new record without it. Failing that, it hears from all the other voters,
and copies the best log of the quorum. It then starts in a later epoch than any of them knows, so it cannot vote twice in one. Its partitions are guarded as in [B1](bug-B1-emptied-last-leader.md).

**Cost.** After a reboot, or in a container that gets a new `/dev/shm`, a broker does not start while a second of three is down. `--give-up` is the way out. A start that is not proven takes up to a second longer.
Each node keeps a file of 4 KiB in `/dev/shm`, which any broker's start removes once the node's directory is gone.

**Not covered.** A snapshot of the block device that is taken within the last tick before a crash, and is put back without a reboot, passes for the disk. It can lack those 20 ms.
So does a virtual machine that is restored together with its memory, and a node that goes back to its former machine and disk after it has run on another. [D1](bug-D1-log-deleted-by-hand.md) has logs that were changed by hand. Kafka 3.9 and other people's brokers are as in B1.

## Test
`StaleDiskIT.anOldDiskWaitsForTheOnlyWholeOneAndCopiesFromIt` loses records without the fix. The other tests of that class restart one broker while another is down. `ContinuityTest` covers the proof.
In the first reproductions, run again, the two brokers waited for the third, and every result was right.

## Attacked
On real brokers, two rolled-back disks of three waited for the third, and so did a broker that went back to its former disk on the same machine. Every acknowledged record was kept. A move between machines was not run.

Two things did not hold: [two old disks among five voters](bug-D2-two-old-disks-of-five.md), and [a `--give-up` that is left in a script](bug-D4-give-up-left-in-a-script.md).
