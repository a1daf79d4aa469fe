# Cold reads: herds, bills and bursts

*[Local misses](local-misses.md) has since replaced both rules of the fourth finding.*

## The problem
A herd at a quarter hour, a billing run and bursts of old readings each added seconds to p99 with no rescale at all. No move could meet its target on top of that.
We profiled `bench moves` with the plain job, once [keys ahead](keys-ahead.md) was back. In each case the engine's thread was never idle, and ran for only half of each second.
The ballast and the worker's other threads had the rest of its core.

    ./tidewater bench moves --jar plain-job.jar --generator com.kestrel.metering.History --cases herd,bills,bursts

## The limit
A worker has two cores less the ballast's 30%, so its loop can have at most 700 ms a second, and gets 500 to 600. These are the costs of this machine's reads, from a small C program.

| µs of processor time | 4 KB | 20 KB | 68 KB |
| --- | ---: | ---: | ---: |
| from the page cache, with `cachestat` | 3 | 6 | 15 |
| from the device, one at a time | 31 | 32 | 61 |
| the same with `POSIX_FADV_RANDOM`; with `O_DIRECT` | 31; 29 | 35; 30 | 51; 49 |
| **from the device, 32 announced first with `POSIX_FADV_WILLNEED`** | **9** | **16** | **33** |

A herd doubles the rate to 30,000 events/s a worker, and need not miss at all: the cells that a meter will read next are known a quarter hour ahead. At 12 µs on the loop that is 360 ms/s.
The 1,200 short bills a second need one read each, and about 30 µs to decode, which is under 60 ms/s. So both fit, and the seconds were software.

## What we found
**1. One late reading cut every key's read-ahead.** A lookup passes over a run whose names begin after the query, and then its page must end where that run begins. Readings are late by up to a day,
so every new run began a cell or two ahead of where all meters read "a day ago". Their read-ahead there was one or two cells, and not twenty. A tenth of a herd missed, and prefetches brought as little.
Such a lookup now reads again with those runs. Small tests never showed it, since they have too few late readings.

**2. A bill read up to fourteen runs, nearly all in vain.** A bill cost the loop 200 µs, of which decoding was 27. The newer runs held only what this worker had written, and the cache still had that.
A load only fills gaps, so it needs no write that is still in memory. A fetch from an old owner already relies on that rule. Now each key knows the last commit of which a write has been evicted,
each run knows its first commit, and a load passes over the later runs. Both numbers are only in memory. Inherited runs are always read, so a range that has just moved gains less until they are merged.

**3. A cold read cost 200 µs in all**, since each had a thread asleep on the device. A batch now tells the disk of all its blocks first (`Disk.willRead`), and then reads them on one thread.

**4. Reads on the loop were often wasted.** A bill read all the small runs, and was refused at the large one. A query that must merge more than three runs now goes to the readers at once.
So does a key's seventh load in a row, since only a call that waits finds the rest of its burst, which one read then serves.

**5. A burst left its key open for good.** Its 28 writes made 28 pages, a flat key could have 24, and each page is two or three objects for the collector to mark. On separate machines the collector took 250 to 500 ms/s under bursts.
A key may now be flat at three times the limits, for as long as most of its events need not open it.

## What each change gains
These are the worst second's p99 in ms, with no rescale. Each is one run on eight cores of a machine whose other 24 were full. Steady p99 was 150 to 200 ms, and every answer was right.

| | herd | bills | bursts |
| --- | ---: | ---: | ---: |
| keys ahead and reads on the loop | 7,168 and 2,939 | 4,915 | 5,853 |
| with 1 and 3 | 153 | 4,649 | not run |
| with 2, 4 and 5 too | not run | 234 | 210 |

The herd's misses fell from 1,200 to 3,400 a second to about 50, which only 1 explains. We did not time 2, 4 and 5 apart. With them the readers of a receiver under bills took about 75 ms/s, and not 140.

`CostOfAMiss`, among the adapters' tests, times one thread with a real cache and real files. It has four layers and passes over none. The machine was crowded.

| µs | before | after | aim |
| --- | ---: | ---: | ---: |
| a read from the device, off the loop | 76 | 24, by 3 | |
| a whole history from the device | 210 | 140, by 3 | |
| a key's first event, with five misses | 54 | 46, since a filter's word is now taken that a key is not new | |
| a late reading, with two misses | 35 | 33 | 22 |
| a bill of 3,360 slots | 220 | 193 | 120 |

## In a rescale
These are ms added to the steady p99 in the worst second, from one run each, with every answer right. The machine was much calmer in the last column's run, whose steady p99 was 45 ms.

| | grow | shrink | shrink, later |
| --- | ---: | ---: | ---: |
| herd, with 1 and 3 only in the first two columns | 0 | 220 | 79 |
| bills | 213 | 903 | 272 |
| bursts | 161 | 479 | 102 |

**Sharing the delay among a receiver's ranges** is whole at 0a91e7e10, and is not in the product. Ranges take equal turns, so the new and dear ones bear all of a shortfall. That commit lets the oldest record go first for up to 0.4 s.
In the last column's run only one of the two receivers had it. Under bills its longest wait was 211 ms, and the other's 305; under the herd 134 and 111. That is too little to keep it.

**A million timers of one instant** ([`TimerScan`](../../engine/src/main/java/dev/tidewater/engine/worker/task/TimerScan.java)) now have their keys loaded ahead like events, and four briefs in flight count as one load.
Two workers of two cores grew to three half a second before the timers were due. The longest wait was 3.3 s with no rescale and 6.6 s with one at 47b3386f1, and is now 5.3 s. Each is one run, so **the aim of 0.5 s more is missed**.
The new owner's range stops about ten times a second, where it stopped 130 to 380 times. What is left is its processor time: it fires a third of the timers on code that its warm-up never ran.

No figure above is a median of runs in turn. The changes of seconds to tenths are far beyond the noise, but the figures for a rescale vary threefold with the machine's load.

## Against 9d552cb60, in turn
9d552cb60 and 291b04538 alternated three times, the old build first, on a virtual machine of 32 cores that ran nothing else. So this compares all the changes between them, and not only those above.
Both ran under the benchmark of 291b04538, with the plain job built from the old tree, and a history that the old build had imported once.
The three cases ran side by side on one disk, each on eight cores and in a network namespace of its own.

    taskset -c CORES unshare --net bash -c 'ip link set lo up && exec "$@"' - \
      NEW/tidewater bench moves --launcher BUILD/tidewater --jar plain-job.jar --generator com.kestrel.metering.History \
      --keep-history DIR --history 700 --set move-deadline=31s --cases CASE --steps control,grow,shrink

**We stopped each job after 165 s, which was too soon: 16 of the 18 did not finish.** Only the old build's second and third herd did, with all 5,352,534 and 5,022,526 answers right.
The others gave no verdict on their answers, so **no run of the new build is known to be right**, and their figures come from the lines of progress.

These are the worst second's p99 in ms, with nothing subtracted. For the two finished jobs they are the steady p99 plus what was added. A dash is a step that was cut off or never began.

| case | build | run | steady p99 | no rescale | grow | shrink |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| herd | old | 1 | 86 | 789 | – | – |
| | | 2 | 125 | 340 | 697 | 529 |
| | | 3 | 49 | 782 | 249 | 693 |
| | new | 1 | 140 | 115 | 92 | 184 |
| | | 2 | 54 | 74 | 357 | 290 |
| | | 3 | 50 | 65 | 96 | 156 |
| bills | old | 1 | 143 | 538 | – | – |
| | | 2 | 124 | 786 | 605 | – |
| | | 3 | 49 | 111 | 584 | – |
| | new | 1 | 201 | 75 | 190 | – |
| | | 2 | 60 | 103 | 1,555 | – |
| | | 3 | 42 | 59 | 245 | – |
| bursts | old | 1 | 100 | 1,331 | – | – |
| | | 2 | 292 | 96 | 527 | 2,077 |
| | | 3 | 64 | 940 | 972 | 334 |
| | new | 1 | 175 | 86 | 157 | – |
| | | 2 | 53 | 103 | 957 | – |
| | | 3 | 40 | 61 | 271 | – |

The hypervisor withheld 22.1%, 3.4% and 0.6% of the processor time in the old build's runs, and 9.3%, 1.2% and 0.04% in the new one's. The host grew calmer throughout, which favours the new build, since it always ran second.

With no rescale the medians fell from 782 to 74 ms in a herd, from 538 to 75 under bills, and from 940 to 86 under bursts. The ranges overlap only under bursts.
The herd's shrink was better in all three new runs than in the two old ones that reached it. The other shrinks cannot be compared.

**The grows show no sure gain.** Two new runs of three beat both old ones in each case, but the second added 1.5 s under bills and 0.9 s under bursts, which misses the aim of 0.5 s. The one under bills is the worst grow of either build.
Later in those two jobs, during the shrink, the relay's p99 was about 6 s while the job's was 0.2 to 0.3 s. We do not know why, or whether the grows had the same cause.
A repeat should allow each job at least four minutes.

## What stands in the way
**A local miss takes 16 µs, and not 10.** The two system calls take 5.4, and copying and checking the block 2. The rest is spread over indexes, pages, and opening and flattening the key.
Leaving out `cachestat` would save 1.7, but a read could then wait for a full queue on the loop.

**A bill takes about 190 µs, and not 120.** Reading and checking take 40, copying into pages 50, and the list 110 with the job's own loop. The list is 188 KB of new objects, so memory sets its speed.
A list that decoded as it went would gain only if the compiler dropped those objects, and with [every branch compiled](cold-workers.md) it cannot. Dense blocks could save at most the 50, and were not built.

**A miss in a move takes about 12 µs on the new owner's loop and 10 on the old one's,** where it took 40. The network threads add about 7 on each side. That is one profile on a crowded machine, with 30 keys a message.
Finding and packing a brief takes 3.4, so the rest is the price of a message.

**Parking a call takes 35 to 55 µs on a full worker,** nearly all for the walk that looks for held monitors. It is an eighth of a receiver's steps under bills.

| instead of the walk | |
| --- | --- |
| `-XX:LockingMode=1`, in which the JVM itself refuses | It is deprecated, and a service's virtual thread would again hold its carrier in `synchronized`. Not tried |
| reading the thread's lock stack | It does not show an inflated monitor. Not built |
| unwinding the call and running it again | A peek that misses now does so. Any other call would need its pages kept for the next run. Not built |

## The prefetchers that remain
We switched each off in turn. The figures are simulated ms until the last result, with a round trip of 20 ms, in `BurstsTest` and `TimersAheadTest`. Each has a load that needs it, so none was deleted.
Peeks gained nothing in the older cases, and parked nine calls in ten there. So a peek that misses is now unwound, and a new case shows what they are for.

| mechanism | load | with it | without it |
| --- | --- | ---: | ---: |
| `KeysAhead`, with `UsualMisses` | 19 cold keys; the calls that park for 3,000 | 31; 1,005 | 56; 5,855 |
| its `TimerScan` | 30,000 timers of cold keys | 597 | 1,152 |
| `Rehearsal` | bursts of 60 keys; of 10 large ones | 189; 534 | 2,358; 4,589 |
| `BulkLoads` | bursts of 60 keys; one long burst | 189; 191 | 757; 22,552 |
| peeks | one key whose events begin in a large map | 33 | 667 |

`ReadAhead` and `Prefetches` were not switched off. The first finding above shows what a herd costs when they fail for a tenth of the keys. `LayerPrefetch` asks the store for up to fourteen runs at once, and was not measured again.

## Wrong guesses
- **That the herd's seconds went to prefetches and to the device.** They went to misses that should not have been there.
- **That Linux's read-ahead, which is 8 MB here, multiplied the bytes.** A cold read of 4 KB brought 8.
- **That a run holds only the commits since the run before it.** A spill that is uploaded after an outage of the store can repeat earlier ones, and a purge may then drop those from the older run. A load that passed over the spill would have lost them.
  We found that by reading, a quarter hour after the change was merged, and no seed had. Such a run is now always read.
- **That the scan of timers could take one page at a time.** Timers that were set in no order lie in pages of one cell, and each look copied seventy of them. That made a million timers take 12.8 s.
