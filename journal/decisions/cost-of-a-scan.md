# The cost of a scan

## The problem
A bill reads a meter's whole history: 3,360 entries, and 67 KB. At 750 bills a second, a worker with two cores and 10 GB has too little time left for a rescale. The aim was 120 µs a bill, with the collector and the kernel.
On separate machines at `00a6ff5ef` a bill took about 500: 250 on the readers, of which 100 were the kernel's, 110 for the list and the job's loop, 45 to park the call, 30 to take the pages in, and the rest in the collector and in reads that the loop gave up.
While files were copied, that took another 330 ms a second.

## The measure
`CostOfAScan`, among the adapters' tests, has a real cache and real files, and counts the whole process's time. Its keys first get the pages that readings leave. Give it the options of a worker, a directory, and cases such as `bill device walk merge`.
`-Dplain=true` writes no dense blocks, `-Dstep=900000` makes the keys times, and `-Dkept=700` shortens the history.

The machine was crowded, and the same build took from 130 to 240 µs, depending on the core and the minute. So each figure below is one of a pair: **both builds ran at once on one core**.
Such pairs of a bill agreed on their ratio within 5%. Compare along a row, and never between rows. Each figure is the median of a run's rounds.

| µs | `00a6ff5ef` | now |
| --- | ---: | ---: |
| a bill from the page cache, three pairs | 237, 157, 158 | 217, 147, 142 |
| the same with times for keys, two pairs | 280, 217 | 238, 183 |
| the same with 700 entries, two pairs | 68, 62 | 72, 60 |
| its load alone, from the device, two pairs | 133, 147 | 113, 127 |
| the same in a run so short that the compiler counts | 160 | 193 |
| fetched by a new owner, on both sides but with no messages | 198 | 185 |
| a lazy scan of it | 752 | 402 |
| a lazy scan backwards; of 1,500 entries | 522; 308 | 607; 307 |
| compacting a key | 423 | 105 |
| flushing a key's write; merging its three new cells | 0.57; 1.77 | 0.59; 1.73 |
| `entries()` of 1, 10 and 300 cached numbers | 0.51, 0.73, 21 | 0.33, 0.70, 21 |
| the same with strings for keys | 0.50, 2.0, 44 | 0.51, 1.8, 53 |
| **KB of files for each key** | **68** | **35** |
| **KB that a bill reads from the device** | **85** | **38** |
| KB of new objects in a bill | 378 | 343 |

"Now" includes [cheaper local misses](local-misses.md). **So a bill's processor time fell by only a tenth, and the aim is missed. Its bytes were halved.**
With real processes, a move of the same 10,000 meters copied 379 MB where it had copied 707, and every answer was right. The machine's load had tripled between those two runs, so their added p99s, of 294 and then 842 ms, cannot be compared.
What the smaller files gain when memory cannot hold them all needs separate machines, and is not measured here.

## What each change gains
**Dense blocks.** The plain job's files lay uncompressed, since LZ4 just missed its bar of a quarter. But of a cell's 20 bytes, 9 are the same as in its neighbours, and one counts up.
A [dense block](../../engine/src/main/java/dev/tidewater/engine/storage/sst/DenseBlock.java) stores only the other ten. It is a new kind of block at feature level 4, and nothing above `Block` knows of it.
LZ4 is still chosen where it saves a quarter more. Values that are all random, and cells of over 64 bytes or of varying length, gain nothing.

By itself it left a bill from the page cache at 160 µs: to expand costs about what the shorter read and checksum save. It adds a fifth to a compaction (108 to 130). With times for keys the tables are short, so files shrink only
from 75 to 51 KB, and a bill took 6% longer. Blocks of 2 KB or less are never dense, and the simulator draws no larger ones. So we also ran seeds with those bounds patched away.

**One array for all of a scan's blocks.** With an array for each, dense blocks made a bill's load a fifth dearer, and with one 8%. This also mended [TF6b](../bugs/bug-TF6b-a-merge-expands-a-whole-batch.md).

**One loop for numbered entries.** The quick loop took only numbers that differ in their last byte. The new one takes any: 367 to 295 µs with times for keys, and no change for adjacent numbers.

**Compactions copy stretches as they lie,** as lookups already did, and look at only the ends of a row of cells. That is all of their gain.

**A scan's second read is announced.** A history that crosses the end of a segment takes two reads, and Linux took those for a stream. With the counting byte this brought a bill from 51 to 38 KB, where the smaller files account for 4.

**A long lazy scan stays out of a full cache.** Its first loads are small, so they were kept, and the rest counted as the same scan. Cutting it into pages, and evicting and collecting those, was half of its cost.
With fewer objects for each entry, it went from 748 to 420 µs. A backward scan is still taken for several, and partly kept.

**Cells near a bound are passed by rows too.** That was 9 of the 22 ms a second that a real worker spent on taking pages in, but gains only 1 to 2% in `CostOfAScan`.

## What lost
| option | result |
| --- | --- |
| Dense cells in fetched answers, whole at `1ab2209f6` | 38 µs to pack and 22 to unpack, where shuffling and LZ4 take 68 and 40. But it sends 12% more, and with times for keys it took 120 against 97. About 1% of a receiver's time does not pay for a new message |
| A list class of our own in place of `ArrayList` | From 8% better to 2% worse, in three pairs |
| Entries of 16 bytes, for numbers that fit an int | 43.4 to 42.6 µs, in a small program that only makes the list and loops over it |
| Entries that the iterator makes | 43.4 to 39.9 in that program, before any key is stored |
| Values that are decoded when they are asked for | Not built. A bad value would fail later, and a job could get two objects for one entry. A bill asks for them all |
| Whole blocks as pages, unwalked | Not built. The profile gives it 6% at most |

## What stands in the way
**The job's own objects are the floor, and it is not 8 µs.** That small program needs 24 µs to decode 3,360 slots, and 48 with the entries and the loop, on a core where a whole bill took 130 to 160.
The API hands out an entry and a value for each cell, which are 161 of the 343 KB. With [every branch compiled](cold-workers.md) the compiler can drop neither.

The rest is flat. In percent of a bill: the list 23 and the job's loop 13; the collector 14; reading and checking 13, with three newer runs; expanding 7; walking and copying into pages 10; cutting those around cached ones 4; and finding them 3.
Each pass over the cells takes about 1.3 ns a cell whatever it does, which we put down to bounds checks that the compiler leaves in.

## Wrong guesses
- **That memory's speed sets the cost of the list.** A sixth less garbage gained 2%.
- **That two builds could be timed side by side on different cores.** One pair of cores was half as fast again as the other, which first looked like a gain of a third.
- **That half the bytes would be a cheaper bill.** From the page cache it is not.
