# Shards: what a key costs to keep, save and restore

## The problem
In an outside test of 9d552cb60, a failover of a million meters spent 5 of its 8.4 s decoding and encoding every key while events waited. Saving the set took 7 µs a key
on the loop, and a cached meter took 2.1 KB. A prototype kept small keys in arenas that were saved in 0.2 µs a key and installed in 0.1.

## How it was measured
`CostOfAKey`, among the engine's tests, makes the plain job's reads and writes on a real cache and real runs in memory: 200,000 meters, one thread, a worker's JVM options.
Between the save and the restore every meter writes again, and a third of them twice more.

    java @conf/worker.options -cp CLASSES dev.tidewater.engine.worker.cache.CostOfAKey             # times
    java -cp CLASSES dev.tidewater.engine.worker.cache.CostOfAKey 3300 2400 1600 1300 1000          # misses, by the cache's bytes for each meter

## Options
| option | |
| --- | --- |
| One arena for all small keys, saved and installed as it lies | Not built. Its 0.1 µs leaves out the writes since the save, and every meter has some within a minute or two. The prototype applied those at 0.5 to 0.8 µs a group. It would also make a memory layout a stored format, and needs an allocator under parked calls. [Flat keys](flat-keys.md) already give the usual event its speed. |
| Keep the runs' blocks in memory, and search each layer at a key's first event | Not built. It would save one copy, but keep every overwritten value, and every key that is not in the set. |
| **Copy each key's bytes from the runs into a shard, and merge them at its first event** | Chosen. No format changes, so it needs no feature level, and a set that 9d552cb60 saved is restored in the same way. |

A key in a shard has no object, only a slot of the table. Briefs from an earlier owner go into shards too. The clock evicts such keys one by one, and a shard is copied
to a smaller array when half of it has gone. Until then its removed records are not counted, so shards can take up to twice what the budget sees of them.

A table's slot names a shard and a record by numbers that are never used again, and every look-up compares the key's bytes. Blocks are checked by their checksums as before.
A record that does not parse gives no pages, and the key is loaded like any other.

Saving and briefs now share one routine that copies cells out of a flat key where they lie (`WorkingSetExport`). Before, only the usual brief had such a short cut.

## What each change gains
These are single runs, one after the other, on three cores of a machine with a load of about 150. They are a thread's µs for each key, with the collector's pauses in brackets.
The first column was 7.6, 5.1, 2.0, 0.3 and 3.8 for saving, restoring, a brief, inheriting and the rest when the load was about 40.

| | before | after | |
| --- | --- | --- | --- |
| save | 7.8 (0.7) | 3.7 (0.6) | on the loop. A step now copies 256 KiB, and not 128. Writing the file takes about 2 more, on another thread |
| restore | 5.7 (2.2) | 1.7 (0.4) | events wait for this. About 0.25 of it is on the loop |
| the first event after that | 7.3 (2.3) | **9.4** (1.8) | the merge has moved here |
| make a brief | 2.2 (0.2) | 2.3 (0.2) | no gain: it had its short cut already |
| inherit it | 0.3 (0.5) | **0.8** (0.3) | a shard that is being filled doubles its array, and is copied once more when it is full |
| the first event after that | 6.6 (3.1) | 6.8 (1.2) | a later event takes 2.1 |
| the rest of a key, after its brief | 4.2 (4.8) | 2.6 (0.9) | |

**So a restore is three times as fast, and not the prototype's fifty.** A third of what is left is reading and decompressing blocks, and most of the rest is walking seven runs side by side.
We guessed that an export from a flat key would take 1 µs. It takes over 2, spread over cutting cells, packing bounds and waiting for main memory. The keys of 32 slots are now touched together first, which was not timed alone.

One run of `bench/lost-disk` with 30,000 meters restored both its ranges from shards, and all 240,303 answers were right. It is too small to show the gain.

Three of `bench/patterns` were timed in turn on the same crowded machine, and differ by no more than their runs do. The build after had other changes too.

| µs with all in the cache; with a tenth | before | after |
| --- | --- | --- |
| `list` | 15; 170 | 15; 150 |
| `map-entry` | 9; 53 | 10; 55 |
| `event-timer`, three runs | 17 to 20; 54 to 69 | 13 to 21; 56 to 69 |

## The cache that a meter needs
Two thirds of a cached meter is read-ahead, and a cache that has room keeps what it has read. What matters is how small the cache may be before meters miss.
The clock spared the whole page at which a key was at work, with up to 768 bytes of entries that the key had walked past. Now it cuts those off.
The figures are misses, and all loads in brackets, for 100 meters with 600 events in a quarter hour. The model had 1,200 meters, and is deterministic.

| bytes of cache for each meter | 3,300 | 2,400 | 1,600 | 1,300 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| before | 1 (16) | 22 (50) | 343 (382) | 439 (477) | 539 (577) |
| cut off what was walked past | 1 (16) | 1 (28) | 4 (62) | 202 (261) | 384 (438) |
| **and cut for 48 bytes, not only for 128** | 1 (16) | 1 (30) | 5 (65) | 11 (83) | 371 (429) |
| and shrink a key's array sooner | 1 (15) | 1 (29) | 4 (64) | 8 (80) | 444 (501) |

The last row made up to 40% more garbage that lives long, and was not kept. **The aim of 1 KB is missed**: a meter needs 1.3, and still takes 1.9 after its first event if there is room.
At 1.3 KB about 600 bytes are the key's object, its headers and its bounds, which could lose 200 by sharing prefixes. Less read-ahead also means five times the prefetches.

## Where an event's time goes
One worker had two cores of a busy machine, and 40,000 full histories that fitted its cache. Traffic was uniform, and results were counted but not checked. The CPU leaves out the compiler.
Draining took 11.4 to 12.0 µs at 9d552cb60, and 11.6 to 12.5 at 952ee5601, so splitting a range into three classes cost nothing that we can measure. At 15,000 events/s both took 17 to 19.5.

| one profile each of 952ee5601, µs | draining | at 15,000/s |
| --- | --- | --- |
| JSON: the job's own parser, and writing the result | 1.0 and 1.4 | 1.0 and 1.3 |
| Kafka's threads, of which zstd is 1.3 and about 2.2 | 1.8 | 5.2 |
| calls, parking and running ahead | 2.5 | 2.4 |
| the cache | 1.8 | 2.5 |
| commits | 1.0 | 1.6 |
| flushes, merges and reads | 1.1 | 1.9 |
| the collector | 1.0 | 0.8 |
| the job, input and the loop | 0.6 | 1.7 |

**The aims of 4.5 and 9 µs are missed, and no one part could reach them.** The largest piece that was ours is mended: `JsonFlatWriter` writes a flat record without Jackson's generator.
In a profile that took `encodeOutput` from 1.4 µs to 0.6, while the job's parser went from 1.0 to 1.1. The whole run, on a much busier machine, took 11.9 to 12.9 and 17.2 to 18.9, so it shows no gain by itself.
A job gets the new writer when it is built again, since codecs travel in its jar.

| also tried, one run each | draining |
| --- | --- |
| the same build again | 11.7 |
| compact object headers | 11.9 to 12.4 |
| the compiler's usual traps | 10.8 |

[Compiling every branch](cold-workers.md) has a cost that we had not seen: a lambda that captures something, and so any stream, is then allocated by a native call even in optimized code.
One stream took 0.7 µs of each inherited key's first event, and is now a loop.
