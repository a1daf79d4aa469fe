# Run files

A range must answer from a run that is still in the store, copy only its own slice of it, and keep the index of 10 GB
in little memory. The layout is in the package comment of `engine.run`.

## Choices
- **Two levels of index.** A cold read is three requests at any size. The root of a 954 MB run is 37 KB.
- **Indexes are encoded as cells.** Eleven of twelve blocks go on with the key before them, so a key and a name for each
  block would mostly repeat. As a group, they share the key and most of the name, and need no second encoding.
- **The filter holds (key, state) as well as key**, because the newest runs have nearly every key's head and few of its slots.
  It cannot rule out a layer that has *other* cells of the state: see the seven-layer read below.
- **Checksums cover the run's name and the block's position.** Sparse copies make holes and misplaced pieces likely faults.
- **LZ4 only if it saves a quarter**, and after a failure only every 32nd block is tried. Slots are random and do not compress.

## Measured
One thread on a shared machine, files in the page cache, 4 KiB blocks; a throwaway program, two or three runs. 20,000 keys,
each with a 70-byte head and 3,360 slots of 10 random bytes, in seven folds.

| | loaded by time | loaded by key |
| --- | --- | --- |
| bytes a cell, all included | 14.2 | 14.2 |
| fold, million cells/s | 5-14 | 13-15 |
| merge of seven, million cells/s | 6-13 | 10-26 |
| one slot from one layer | 7 µs, 1 read | 7-9 µs, 1 read |
| one slot from seven layers | 16-22 µs, 4 reads | 9 µs, 1 read |
| all of a key's slots from seven layers | 220 µs, 7 reads | 180-200 µs, 1 read |

With 200,000 keys that have only a head: 101 bytes a key, a fold of 9.7 MB in 45-54 ms, a merge of 63 MB in 160-210 ms, and a
read in 3 µs from one layer or 4 µs from eight. A profile puts most of a merge's time in decoding and encoding cells.

## Which runs to merge
Counting layers in size classes says nothing useful once a joined range mixes slices, so a merge is scored by its fan-in:
how much it grows the layer of the average byte. Simulated bulk loads, at most 8 layers; bytes written for each byte loaded,
the fold included:

| merge unforced at fan-in | 10 folds | 70 | 200 | 330 | 1,000 | 3,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 3.9 | 2.2 | 3.8 | 4.3 | 5.0 | 5.5 | 7.2 |
| 4.9 | 2.0 | 3.3 | 3.9 | 4.8 | 5.4 | 6.7 |
| **4.9, forced merges leaning to small ones** | 2.0 | 3.1 | 3.4 | 4.0 | 4.9 | 6.1 |
| 6.5, the same | 1.7 | 2.7 | 3.3 | 4.5 | 5.1 | 6.2 |

The first version had no such leaning. 6.5 is no better on big loads and lets more dead copies rest on disk.
The aim of 3 to 4 holds up to about 330 folds a range, which is 10 GB at 30 MB each. Smaller folds cost more.
In the steady state that followed, 2,000 folds of mostly overwritten heads, a byte was written 2.0 to 2.7 times.
