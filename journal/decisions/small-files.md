# Small files, purged where the dead bytes are

## The problem
Every published run had fresh state. When the main job's 35 days were turned over, its files took 2 to 3.8 times the live bytes. Merges went by size alone, and a deletion is small.
A daily merge of everything made up for that, at 39 bytes written for each new one, and never came for a range that moved daily. The largest merge was a whole range, which a move threw away.

## What was built
- **Pieces.** A compaction is halved on a fixed grid of hashes until a piece's inputs are under 192 MB. Each piece joins the lineage by itself.
- **Sampling.** `DeadBytes` looks up 512 evenly spaced cells in the newer layers. Counts of cells, the first plan, cannot see an overwrite or tell what a range deletion hides. Sampling needs
  no stored figures, so it works on old files and survives a move.
- **Purges.** At 22% dead bytes, the layers with deletions are merged, and only the older files whose names they touch are rewritten.
- **An id in each file**, so that the store can copy it under another name. The id is the writer's name for the file, which gives every released file one too.

## Layers against writing
These figures are from a model of one range over a year: a flush each quarter hour, with a put of 14.2 bytes and a deletion of 4.4 for each meter, merged by the real `CompactionPolicy`
and purged at 23 or 24%. Space is 1.15 or 1.16 times live on average and at most 1.32 in every row but the first two.

| | layers, on average | written for each new byte |
| --- | --- | --- |
| before, for a range that stays | | 39 |
| before, for one that moves daily (space 1.64, at most 2.31) | 7.8 | 10 |
| a purge rewrites its whole slice; depth 8 | 6.4 | 11.2 |
| it rewrites only the files that deletions touch; depth 8 | 6.6 | 12.4 |
| the same at depth 12 | 9.3 | 10.1 |
| and purged files are never merged with deletions, and small merges are preferred | 10.8 | 8.4 |
| **the same at depth 14** | **12.1** | **6.7** |

The wrong guess was that sparing the middle files would pay by itself. It made things worse. The four or five purged files used up the depth, so ordinary merges joined them again, and the next
purge rewrote them all. Six bytes and few layers cannot both be had: 800 flushes come between two purges, and keeping those in eight layers takes about four writes of each.

Depth 14 won because a read of one entry passes over most layers by their names, and the store is now asked for [all layers at once](reading-the-store.md). A bill does read every layer,
so it makes half as many reads again. Values and ranges under 512 MB stay at depth 8.

Limiting depth alone was a mistake for small ranges. After many splits and joins, chaos found 79 files in four ranges of 2.5 MB, where it allows 64. A small range now also keeps to about eight files of a family.

`AgingRange` runs the real compactor on real files at a five-hundredth of the size, with late readings, for 125 days. The disk held 1.16 times the live bytes on average, with 11.6 layers and
8.7 bytes written for each new one. That count includes each flush's keys, which the model leaves out. At 24% its peak was 1.42, counting the pieces being written, so the threshold became 22%, and `CompactorTest` holds the peak under 1.4.
These runs were made while depth 14 still began at 128 MB, which does not affect a range of their size.

## On real processes
One worker had one range of 20,000 imported meters, and a directory as its store. Every 9 s each meter got its next day as one profile, for 42 days. Live state is taken to be the import's 949 MB.
Tests shared the four cores, and answers were not checked.

| times live state | at the end of days 3 to 42, on average | just before a purge | just after | peak, in samples 0.2 s apart |
| --- | ---: | ---: | ---: | ---: |
| disk | 1.36 | 1.25 to 1.34 | 1.13 to 1.22 | 1.86 |
| store | 1.38 | 1.29 to 1.39 | 1.15 to 1.25 | 1.88 |

**The peak misses 1.4**, which the simulated range had kept. Here a purge lasted three or more of those fast days, and the files that it was writing were up to half of so small a state.
We expect both to shrink with real days and 10 GB, but have not shown that.

## What a lineage costs to say
An aged range has about 12 files for each live GB. As numbered fields a file takes about 85 bytes, and in `PackedLayers` about 22. The figures below are calculated from those.

| | 10 GB a worker, 2 TB | 50 GB, 10 TB | limit |
| --- | --- | --- | --- |
| a restating commit or a heartbeat; up to twice this with a way back | 2.6 KB | 13 KB | 1 MB; 32 MB |
| a handover, or the closings in an assignment | less | less | 32 MB |
| the control log's snapshot, for each copy of all lineages | 0.5 MB | 2.6 MB | 16 MB |

That snapshot can hold four copies: fallbacks, closings, their ways back and a savepoint's cut. Unpacked, 10 TB would not fit. Manifests in the store, with only the changes in checkpoints,
would be smaller still. They were not built, since they put a read of the store into every failover and every collection.

## What is left
- A range of a few files has no room to be staggered, so its disk peaks higher while a purge writes.
- Any deletion is purged after a day in a small range and after 14 days in a large one, but that clock still starts again when the range moves.
- A split leaves the old owner with the whole of each file that straddles the cut, until that file is compacted.
