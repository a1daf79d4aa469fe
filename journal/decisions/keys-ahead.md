# Keys ahead, and reads on the loop

[Cold reads](cold-reads.md) says what was built on this, and counts the prefetchers that remain.

## The problem
A move's first seconds, a herd and a billing run are all made of misses, and a miss cost far more than its read. We profiled the plain job on one worker of two cores,
with 20,000 full histories in the page cache and a cache of 51 MiB. The machine was busy, so trust the shares more than the sums. These are µs, with the profiler on.

| | a late reading, with two misses | a bill |
| --- | ---: | ---: |
| parking, nearly all of it the walk that looks for held monitors | 20 | 14 |
| starting the loads, crossing to a reader and back | 13 | 11 |
| system calls, with the JDK's channel around them | 14 | 29 |
| checksums and LZ4 | 6 | 7 |
| roots, indexes, filters and the seek | 25 | 13 |
| copying cells into pages, and fitting those into the cache | 10 | 101 |
| opening, flattening and evicting | 13 | 8 |
| decoding the list, and the job's own loop over it | | 148 |
| all of the engine's and the readers' threads | 128 | 381 |

To read and check a cached block takes about 2 µs, and a history about 8. So the floor is a tenth of this, and the rest is software.
In a move each cold key also had a pending call and a query of its own, and each range sent its own messages.

## What we built
**Keys ahead** (`KeysAhead`). An event whose key is cold waits without starting, and its range asks for every other cold key in the input that it has read.
The events then run in order, on the path of an event that never missed. The load is the same whether the key is at an old owner, on the disk or in the store.
A timer's key uses that load too, but is still found by the timers' look ahead, and so still has a pending call.

**One request for an old owner** (`BriefRequests`). It holds only keys, and the answer has their briefs, which the old owner packs without opening a key.
Each key is still a `RemoteMiss`, so the choice of source, the window, hedged reads and the rule that a load only fills gaps are those of any miss.

**Reads on the loop** (`Disk.readIfCached`, `PageCacheReader`). A miss first tries `preadv2` with `RWF_NOWAIT`, and parks only if that is refused.

**Rows of numbered cells** are passed by comparing one four-byte header each, and read-ahead is copied as it lies.

## What each gained
The same worker ran once with each build,  on a machine with a load of 36 and then 89. So these are hints, and the changes were not timed apart.
They are µs of the worker's processor time without its compilers, and that run checks no answers.

| | before | after | aim |
| --- | ---: | ---: | ---: |
| an event that does not miss | 12.4 | 14.1 | |
| a late reading, with two misses | 119 | 76 and 87 | |
| so a miss | 54 | 31 and 37 | 10 |
| a bill | 472 and 453 | 381 and 368 | 120 |
| the loop's part of a bill | 268 and 264 | 332 and 327 | |
| a key's first event in a new process, with five misses | 124 | 188 | |

A bill costs less in all, but more on the loop, which now does its reading. Where a worker has cores to spare, a smaller `SstReader.Allowance` may be better. The last row is worse too,
and we do not know how much of that is the busier machine. A miss in a move has not been timed. These counts come from the simulator.

| | before | after |
| --- | --- | --- |
| a cold key's two usual pages, for an event that starts in its turn (`BurstsTest`) | two round trips and two parks | one round trip, and no park |
| 200 keys that the old owner has in memory, in two reads (`KeysAheadTest`) | not counted | two messages, and no park |
| short misses whose blocks are in the page cache (`ReadsOnTheLoopTest`) | a park for each that was not foreseen | no park |

In a profile of the new build the walk for monitors is gone. Over half of a late reading is now the read itself, and a third of that is system calls.

## Options that lost
None of these was built.

- **An old owner that also reads its disk for the shared request.** It would save a round trip for a key that it lacks in memory. But one range's slow read would then hold the answer
  of all the others. Such a key now takes a second round trip, and only until the working set has come.
- **Holding a whole read of input until its keys have come**, as the first prototype did. It needs a timeout and a fallback of its own. Waiting for each key's load reuses hedged reads.
- **A list that decodes as it goes.** It gains only if it keeps no value. But a job may change a value that `entries()` gave it and walk the list again, and would then get another answer.
  `scan()` is that list already, for a job that asks for it.
- **Mapping the files.** A page fault cannot be refused, so a slow disk would stop the loop.
- **Less read-ahead.** A load brings 21 small cells on average, at each of a meter's three cursors. Half as many would save about 0.6 KB of a meter's 2.1, and double the prefetches.
  Those cost about 40 µs each, and in a profile of a quarter hour they took a fifth of a core. It should wait until prefetches run only in idle time.

Dense blocks were not tried. They would shorten the copying of a bill, which is a quarter of it.

## Wrong guesses
- We took `RWF_NOWAIT` to mean that a call starts no I/O. Recent kernels may start to read what was missing, and that can wait for a full queue. So the reader first asks `cachestat`.
  Linux can still start read-ahead of its own after a hit. We have not tried this on a device that hangs.
- One cold key in 32 was a sample, which starts with nothing loaded. That was cheap while every call was pending anyway. Now a sample is the only call that parks, so it is one in 1,024 unless other calls park too.

- **That six failing tests meant a fault in this design.** It was taken out for them once (4557dadd4). Both causes were in the tests, which relied on a wait that they did not arrange.
  `RehearsalTest` needs a key whose first read waits, but its job had no file yet, and such a read is now answered at once. The key's count is now only on the disk.
  `RestartsTest` needs a failover that outlasts a restart of 2 s, and left that to the store's random delays. Fewer tasks shifted the draws, and it landed in 1.1 s. The store now refuses the files until the worker is back.

## Against 9d552cb60 on a quiet machine
c50b7dbac also has shards, the generated wire codec and the flat JSON writer. The builds alternated three times, with `bench moves --history 700 --set move-deadline=31s`, three or four jobs at once on one disk. Every answer was right.
These are ms added to p99 in each run.

| | 9d552cb60 | c50b7dbac |
| --- | --- | --- |
| public, grow | 75, 30, 911 | 67, 598, 73 |
| public, shrink | 591, 154, 540 | 225, 205, 2,232 |
| bills, grow | 930, 189, 2,191 | 901, 5,744, 3,342 |
| bills, shrink | 679, 1,521, 2,549 | 1,056, 1,367, 1,064 |
| herd, grow | 2,357, 670, 9,798 | 2,434, 9,306, 282 |
| herd, shrink | 6,774, 1,838, 2,044 | 910, 5,232, 5,683 |

The controls with no rescale varied as much, up to 11 s in a herd, so this shows no gain. The hosts withheld under 0.3% in the public runs, and up to 8% in the others.
Draining cost 8.3 to 8.8 µs an event before, and 7.2 to 9.6 after. At 15,000 events/s it was 18.6 to 22.2, and 18.9 to 20.4.
