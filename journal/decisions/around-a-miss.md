# What a miss costs the events around it

## The problem
With 12 GiB on two cores, 750 bills a second put the plain job 8 s behind with no rescale, and a worker with a cold cache did 5,000 to 9,000 events a second.
In a profile of the billing run the engine's thread ran for 690 ms a second, and the bills' own calls took only 170 of those.

## The floor
These are the times of our virtual machines, from profiles and a loop of reads.

| | work that cannot be avoided | floor | measured now |
| --- | --- | ---: | --- |
| a bill from the disk | one read of 67 KB, 86 µs; its checksums and 3,360 values, 60 µs | 0.15 ms | about 0.2 ms to read cached files, and 0.25 on the loop |
| a cold key on the disk | the event, 20 µs; four blocks, at 2 µs from the page cache or 45 µs from the device | 30 to 200 µs | 139 µs an event from the page cache, with 60% of events cold |
| a cold key in the store | three requests of 1 ms; or its share of the whole copy, 47 KB at 10 ns a byte | 0.5 ms | not measured |

So 15,000 cold keys a second are beyond two cores unless the page cache has them, and in the store only [a saved working set](working-set.md) can be quick.
**The aim of 0.15 ms a bill is still missed.**

## What each change gained
Runs on this machine differ by more than these gains. So one worker switched between the variants every second, and we added up its threads' processor time for each.

**A billing run**, at 15,000 events and 750 bills a second in eight ranges, with nine seconds for each row:

| | engine's thread, µs an event |
| --- | ---: |
| before | 37.3 |
| **calls that run ahead leave their keys flat** | 30.6 |
| a range that seldom misses does not run ahead while others have work (`6a4b67b3`) | 34.7 |
| both | 30.7 |

While a bill waits for the disk, the events behind it run ahead. Each pinned the pages that it read, which [opened its key](flat-keys.md). Only a call that is likely to be repeated needs that.
The other idea added nothing to this, on a full core either (30.0 with and without), so it was taken out.

**A cold start**, with 130,000 meters at 3,000 events a second, and thirteen seconds for each row:

| µs an event | engine's thread | readers |
| --- | ---: | ---: |
| before: three usual pages, one after another | 122 | 61 |
| three, together | 123 | 59 |
| up to six, one after another | 101 | 59 |
| **up to six, together** | 92 | 47 |

A meter misses five times, so with three foreseen every call still parked. Loaded together, the pages also take one round trip to an old owner or the store, and not five.

**One system call for a history.** Reads were cut at 64 KiB, and Linux takes a second call for a sequential reader. These are random reads of 67 KB from an uncached file, with `read_ahead_kb` at 8192:

| | KB from the device | processor time, µs |
| --- | ---: | ---: |
| two calls | 115 | 130 |
| **one call** | 71 | 86 |
| one call, after `POSIX_FADV_RANDOM` | 66 | 88 |

Two more changes were not measured alone. Large answers to misses are packed and unpacked away from the loop, which was 9% of an old owner's loop in a billing run.
And keys that wait for their turn are no longer looked at by every pass that flattens, which was 3 to 6%.

## Pages that a key needs only once in a while
After 17 minutes of bursts on separate machines, the next quarter hour made every key miss twice, and results were 46 s late with no rescale. The caches had been full.
A meter reads two of its pages only when a quarter hour begins, so the clock took them for idle, and the bursts' pages pushed them out.

A page is now *on its key's way* if many keys' loads began at the same name (`CommonNames`), or if it follows such a page. Those may keep half of a range's cache, and go first into a working set.
A key loses them in one round of 256, in case it has stopped. In `PagesOnTheWayTest`, 1,000 keys missed 2,000 times at every step before, and 33 to 79 times after. That was not repeated on separate machines.

We first also marked any page in which a key had moved forwards. Random reads do that by chance, and the third step had 321 misses. Keys that walk at names of their own get no protection, but they do not all miss together either.

## Wrong guesses
- That 8 MB of read-ahead multiplied every read. It was at most twofold. The advice halved the bytes of a half-cached file, but saved no time, and Java has no plain way to give it.
- That an iterator of its own would let the compiler drop the 81 KB of entries that a bill's loop makes. They were allocated as before.

## What is left
- A worker that is given ranges before its warm-up has ended compiles for 20 s, and its cold events cost about three times as much meanwhile.
- A bill allocates about 400 KB: its bytes twice, and its values, their entries and their list.
- A pass that fills the cache in the order of the files was not built. A meter's usual pages are a quarter of its blocks, so it would read four times the bytes.
