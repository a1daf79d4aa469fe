# Shards and saved working sets under faults

An outside test of 4d68e1e61, on unchanged processes. **It found no wrong answer among 1.65 million, and no node crashed.** Two runs blocked on files that the test had damaged in the store, and one of those gave [a lead](#a-move-can-drop-the-last-good-copy).

## What the engine has
A [shard](../decisions/shards.md) is only in memory. It holds the keys that a range has inherited or restored and not used yet, and no file or message has its layout.
A [saved working set](../decisions/working-set.md) is an ordinary run with checksums. A new owner copies it into shards, with the newer writes of each key, and merges those at the key's first event.
So the likeliest wrong answer is a stale copy: an entry that comes back after its removal, or a write that is missed after an eviction, a split or a merge.

## The job and its checker
Each key has two maps, a list and three values. An event reads near two cursors that move through a map of 160 entries. It then makes one to three random changes or reads:
puts, removals of entries and ranges, scans in both directions, cuts of the list at either end, and cleared values. All that it reads goes into a digest, which is its result.
The checker makes the same steps on sorted maps of its own, and compares every digest and every read over HTTP. From run 4 on, one event in twenty sets a timer that reads and writes too.

There were 3,000 to 12,000 keys, with uneven traffic. Three hundred pairs of them had the same hash and partition. Some had 5 entries and some 1,920, and values had 0 to 9,000 bytes.
Four workers ran on three partitions, two of them as spares at first. `snapshot-age=2s` and a `snapshot-journal-bytes` of 1 to 4 MiB made them save sets often.
At the end all workers were killed and their disks deleted, and one more event read all of each key.

The test knew a set's file by its first cell. To hit a save, it killed a worker when such a file appeared on its disk, and then looked whether the store had it.
To hit an install, it killed one worker, and then the heir within 150 ms of a stored set's appearing on the heir's disk.

## The runs
The machine had 32 cores, and its host withheld 4 to 31% of their time. So the waits, of up to two minutes, say little. In run 1 an engine thread got a tenth of a core.

| run | cache | highest load | faults besides | kills | splits, merges, rescales and drains | answers | outcome |
| --- | --- | ---: | --- | ---: | --- | ---: | --- |
| 0 | 48 MiB | 265 | | 1 | 2, 0, 0 | 127,848 | right |
| 1 | 48 MiB | 250 | | 8 | 3, 2, 5 | 299,657 | right |
| 2 | 16 MiB | 173 | bits flipped in 113 files of workers, 62 stored sets and 4 sets before their upload; 43 sets deleted | 23 | 7, 7, 6 | 274,814 | right |
| 3 | 2 MiB | 132 | | 9 | 12, 14, 20 | 178,174 | right |
| 4 | 48 MiB | 117 | three restores from a stop's savepoint, one taken with damaged sets; an idle job lost all disks while every set was damaged | | | 114,821 | right |
| 5 | 48 MiB | 122 | an S3 of 20 to 120 ms; the controller killed twice, all workers once; a pause | 5 | 1, 0, 2 | 186,837 | right |
| 6 | 256 KiB | 90 | bits flipped in 51 files of workers | 12 | 12, 7, 11 | 52,536 | right |
| 7 | 6 MiB | 107 | copies at 2 MB/s in pieces of 16 KiB, blocks of 512 bytes; two pauses | 9 | 10, 10, 15 | 162,196 | right |
| 8 | 8 MiB | 124 | bits flipped 89 times in stored files of any kind | | 12, 9, 3 | 105,359 | **blocked** once all disks were deleted; 4,060 results never came |
| 9 | 48 MiB | 136 | none, but one entry was removed from the checker's own model | | | 14,710 | **reported wrong**, as it should be |
| 10 | 8 MiB | 153 | as in run 8, 28 times | | 3, 0, 2 | 77,858 | **blocked** after a drain; 20,534 results never came |
| 11 | 4 MiB | 148 | | 7 | 4, 4, 3 | 72,510 | right |

Of the 74 kills, 8 came while a set was on the disk and not yet in the store, and 4 just after its upload. Five hit an heir as a set arrived, and 17 came while ranges were moving.
Five more times a move was ordered as a set arrived. The logs show 112 takeovers with a saved set. The merges include some that found nothing to join.

A damaged or missing set cost only time. `status` did call the job unhealthy meanwhile, and advised a backup, although a set is only a copy. In run 4 that cleared by itself within 13 s.

## A move can drop the last good copy
The store must keep what it acknowledged, so runs 8 and 10 are outside the fault model. In both, the ranges blocked and named the file, as [the manual](../../docs/recovery.md#files-are-lost-or-damaged) says.

But no disk was lost in run 10. A drained worker's heir called its range landed, and the old owner dropped its files and exited. Three seconds later the heir found a bad checksum in its own copy, at the same block as in the store's.
It seems that the heir had taken that file from the store, and that landing does not check every block. This was seen once and has no control, so it is [a lead](../bugs/leads.md).

## Not tried
- State with a time to live, event-time timers, joins and windows.
- A restore onto another number of partitions, a power cut, and bits flipped in memory.
- No counter shows a key's eviction from a shard. We infer it from caches that were much smaller than the sets.
- Five kills of an heir are few, and we cannot tell how many fell within the scan that installs the set.
