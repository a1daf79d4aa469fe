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
TIMES

## Where an event's time goes
EVENTS
