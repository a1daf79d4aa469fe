# Runs or RocksDB

A file format of our own needs a reason. So RocksDB 11.8.1 was built into the same place, under a range's cache, and both
were given the same sections and queries. **We keep runs, because of failover and not because they are faster.** They beat
RocksDB as it is usually used, but RocksDB with many cells packed into a row beats them on bytes and on most CPU figures.

The code is in commit `477083c`, under `experiments/`; `base-layer/compare` there says how to run it.

## The sides
- **Runs**: the engine's `RunFiles` and `MergePolicy`, with the default settings.
- **Cells**: a row for each cell, as Flink and Kafka Streams store a map. LZ4 on the slots.
- **Packed**: 256 slots to a row, with changes appended by a merge operator. This is a best case, not a product: it needs
  sub-keys of one length, and never drops a dead cell. That would take an operator in C++.

Both RocksDB sides ingest sorted files (no log, no memtable), and have a column family for each state, hash-first keys, Bloom
filters, 4 KiB blocks, a 128 MiB cache with indexes outside it, reused iterators and universal compaction. A snapshot is a
checkpoint whose new tables are uploaded. A new owner fetches the heads' family first, and opens it read-only.

## The trial
Full histories, a day at a time, in snapshots of 32 MB. Then four times: a quarter-hour crossing, and eight snapshots of
90,000 Zipf readings. Then reads of random meters, a failover from a store at 1 Gbit/s and 10 ms a request, and a split.
Digests of the pages' cells were the same for every side in every run, also after the failover and the split.

The machine was overloaded by other work (load 65 to 110 on 32 cores), so costs are **the process's CPU time**, which includes
compactions, the collector and the compiler. It ticks in 10 ms, which blurs the small crossings. Failover is wall time, mostly
spent waiting for the store. Three runs of each side in rotating order, sorted, and one figure where all agree. Leveled
compaction was run once.

### 36,000 meters, 121 million cells
| | runs | cells | packed | cells, leveled | packed, leveled |
| --- | --- | --- | --- | --- | --- |
| bulk load, CPU ns a cell | 206 / 206 / 218 | 1,320 / 1,322 / 1,448 | 140 / 170 / 185 | 1,783 | 152 |
| Zipf heads, CPU ns a journaled cell | 1,001 / 1,064 / 1,139 | 1,092 / 1,116 / 1,352 | 1,214 / 1,230 / 1,427 | 1,092 | 1,317 |
| crossing, CPU ns a cell | 463 / 556 / 671 | 1,042 / 1,181 / 1,273 | 926 / 1,111 / 1,157 | 35,671 | 4,074 |
| head read, CPU µs | 3.8 / 3.9 / 4.2 | 2.4 / 2.6 / 4.2 | 2.5 / 2.5 / 3.2 | 2.4 | 3.4 |
| cold slot with read-ahead, CPU µs | 23 / 26 / 27 | 33 / 36 / 42 | 28 / 31 / 32 | 31 | 26 |
| exactly one slot, CPU µs | 21 / 25 / 28 | 25 / 26 / 27 | 13.2 / 13.8 / 16.2 | 24 | 13.3 |
| whole key, CPU µs | 215 / 225 / 250 | 1,175 / 1,225 / 1,290 | 215 / 220 / 240 | 1,155 | 240 |
| on disk, MB | 1,721 | 2,113 | 1,483 | 2,114 | 1,483 |
| uploaded in the load, MB | 5,643 | 6,587 | 4,742 | 7,925 | 5,609 |
| uploaded for heads, MB | 64 | 61 | 61 | 61 | 61 |
| uploaded for crossings, MB | 11.5 | 15.4 | 21 | 615 | 538 |
| objects uploaded | 107 | 394 | 374 | 430 | 400 |
| empty disk to first head, s | 0.03 / 0.03 / 0.04 | 0.06 | 0.06 / 0.07 / 0.07 | 0.06 | 0.06 |
| … to the busiest tenth's heads, s | 0.16 / 0.19 / 0.27 | 0.16 / 0.19 / 0.21 | 0.16 / 0.22 / 0.30 | 0.15 | 0.14 |
| … to first slot, s | 0.27 / 0.30 / 0.39 | 17.1 / 17.1 / 17.2 | 12.0 / 12.1 / 12.3 | 17.1 | 12.0 |
| … to a slot of each of those (warm), s | 0.76 / 0.81 / 0.94 | 17.2 / 17.2 / 17.5 | 12.1 / 12.5 / 12.5 | 17.2 | 12.1 |
| … to everything local, s | 14.8 / 14.8 / 15.2 | 17.4 / 17.4 / 17.8 | 12.3 / 12.8 / 12.8 | 17.4 | 12.3 |
| failover, CPU s | 4.3 / 5.1 / 5.2 | 4.8 / 5.0 / 5.3 | 3.4 / 3.9 / 4.9 | 4.7 | 3.9 |
| failover, store requests | 12,474 | 2,043 | 1,434 | 2,044 | 1,437 |
| restrict to half, wall ms | 1.2 / 1.6 / 1.7 | 273 / 286 / 298 | 156 / 173 / 288 | 252 | 199 |
| fetched to move that half, MB | 857 | 1,116 | 778 | 1,065 | 792 |
| compact that half, CPU s | 3.9 / 4.5 / 4.6 | 31 / 32 / 34 | 1.7 | 27 | 1.5 |

### 5,200 meters, 17 million cells
| | runs | cells | packed | cells, leveled | packed, leveled |
| --- | --- | --- | --- | --- | --- |
| bulk load, CPU ns a cell | 245 / 306 / 317 | 791 / 813 / 990 | 156 / 166 / 184 | 947 | 141 |
| Zipf heads, CPU ns a journaled cell | 708 / 874 / 1,181 | 849 / 978 / 1,102 | 936 / 1,040 / 1,069 | 994 | 895 |
| crossing, CPU ns a cell | 1,282 / 1,603 / 2,564 | 1,282 / 1,442 / 2,244 | 1,442 / 1,603 / 1,603 | 120,513 | 5,929 |
| head read, CPU µs | 4.5 / 4.7 / 5.5 | 1.9 / 1.9 / 3.3 | 1.9 / 2.0 / 2.8 | 2.0 | 2.1 |
| cold slot with read-ahead, CPU µs | 26 / 32 / 38 | 20 / 21 / 23 | 16.5 / 21 / 25 | 15.8 | 14.7 |
| exactly one slot, CPU µs | 21 / 29 / 30 | 16.2 / 16.7 / 17.5 | 8.5 / 8.7 / 12.5 | 12.5 | 7.7 |
| whole key, CPU µs | 200 / 335 / 360 | 1,085 / 1,090 / 1,120 | 190 / 195 / 255 | 1,090 | 175 |
| on disk, MB | 250 | 306 | 215 | 305 | 214 |
| uploaded in the load, MB | 413 | 586 | 412 | 467 | 328 |
| uploaded for heads, MB | 16.3 | 12.6 | 12.6 | 12.6 | 12.6 |
| uploaded for crossings, MB | 1.6 | 2.3 | 3.0 | 306 | 215 |
| objects uploaded | 53 | 149 | 147 | 150 | 149 |
| empty disk to first head, s | 0.03 | 0.03 | 0.03 | 0.03 | 0.03 |
| … to the busiest tenth's heads, s | 0.12 / 0.13 / 0.19 | 0.10 / 0.11 / 0.12 | 0.10 / 0.11 / 0.11 | 0.10 | 0.11 |
| … to first slot, s | 0.31 / 0.33 / 0.39 | 2.6 | 1.9 | 2.6 | 1.9 |
| … to a slot of each of those (warm), s | 0.51 / 0.53 / 0.60 | 2.6 / 2.7 / 2.7 | 1.9 | 2.7 | 2.0 |
| … to everything local, s | 2.7 / 2.8 / 2.8 | 2.7 / 2.8 / 2.8 | 2.0 | 2.8 | 2.1 |
| failover, CPU s | 1.9 / 2.0 / 2.6 | 1.2 / 1.4 / 1.5 | 1.2 / 1.2 / 1.5 | 1.7 | 1.3 |
| failover, store requests | 2,959 | 302 | 212 | 300 | 212 |
| restrict to half, wall ms | 1.1 / 1.2 / 1.3 | 41 / 48 / 60 | 40 / 42 / 44 | 44 | 47 |
| fetched to move that half, MB | 127 | 228 | 155 | 204 | 137 |
| compact that half, CPU s | 0.68 / 1.0 / 1.1 | 5.2 / 5.9 / 6.5 | 0.19 / 0.21 / 0.22 | 6.6 | 0.21 |

## Where RocksDB wins
- Head reads, in either layout: 2.5 µs against 3.9, and 2.0 against 4.7 when small. When small, slot reads too.
- Packed: 14% fewer bytes, so a whole copy ends 2 s sooner; 18% less CPU to load (46% when small); compaction in under
  half the CPU; exactly one slot in about half, though the engine never asks for that.
- A failover takes a sixth of the store requests or fewer.

We had expected RocksDB to serve nothing until it had everything. With heads in their own family it serves them as soon as we do.

## Why runs stay
- RocksDB cannot read a slot until it has all the slots' tables: 12 to 17 s here, and by the link's rate over a minute at 10 GB.
  One late reading or one bill would hold its range up that long, and the target is 3 s. Runs took 0.3 s at both sizes.
- Its wins are a few microseconds on a cache miss, and none on a hit. In the layout that suits any job, it takes 6 times the CPU
  to load, 5 times to read a whole key, and 23% more disk.
- The simulator runs the real run code, with faults on its disk. It could not do so with native threads and files.

## Not measured
- ForSt, Flink's fork, which does read tables from a store. The Java binding of RocksDB has no way to plug in a file system.
- Real disk reads: files were in the page cache. Uploads were counted, not copied. Native memory. Joining two ranges.
- Warming while the background copy competes for the link: runs warmed first, 256 reads at once, and copied afterwards.
- Days of traffic, in which runs merge heads together with slots, and packed rows collect dead cells.

## What runs could take from this
None of it is built yet. The shares are from a profile of the larger trial.
1. **Shorter cells.** A slot takes 14.2 bytes against a packed one's 12.2, and the gap is two of its three length bytes. One
   byte for "the same lengths as the cell before" would close it, in the journal and in memory too.
2. **Do not decode a group again to mark its states.** `BlockWriter.markStates` is a quarter of a merge, though the writer has
   only just encoded those cells.
3. **Copy stretches of cells.** The heap, decoding and encoding take about two thirds of a merge, and most of a whole-key read.
   Layers rarely interleave, so a stretch that no other layer enters could be copied as bytes after its first cell.
