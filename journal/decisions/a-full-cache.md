# A full cache at a quarter hour

## The problem
On separate machines, a worker with 275,000 meters missed 8,000 to 15,000 times a second as a quarter hour began, and fell 13 s behind. Billing runs had spikes of 400 to 1,200 ms.
The caches were full. [Read-ahead could keep half of one](around-a-miss.md), and the keys that the clock came to last lost all of theirs.

## What we tried
A small model made the plain job's reads and writes on a real `RangeCache`: 6,000 meters, two days of profiles, and then eight quarter hours with five events a meter in each.
The figures are misses for 100 meters in a quarter hour, without the bills' own. A true share has 3,300 bytes of cache a meter, and that worker had 2,400.

| | 3,300: plain | 3,300: bills | 2,400: plain | 2,400: bills |
| --- | ---: | ---: | ---: | ---: |
| before | 8 | 183 | 255 | 443 |
| read-ahead keeps 70%, and is cut short beyond half (`ca3ef1ca`) | 65 | 109 | 509 | 521 |
| **each key keeps a fair share of read-ahead, and the cells that it used last** (`WalkingKeys`) | 0 | 0 | 33 | 37 |
| the same, merged with that day's other changes to misses | 0 | 0 | 2 | 2 |

The first attempt passed its unit tests and was worse. The more the clock spares, the faster it spins, until it takes values that are used every few seconds for idle.
Those tests' keys had no values. We saw it only when a run on real processes still missed, and built the model then.

The last three rows also admit a scan to a full cache only the third time. With random bills, one in a hundred is a second one by chance, and each took 90 KB.

## The loop's time in a billing run
One worker switched between the variants at random every 200 ms, with 24,000 meters, 10,000 events and 500 bills a second, and a full cache. Each row had 10 to 16 s.

| | engine's thread, µs an event |
| --- | ---: |
| neither | 50.7 |
| calls that run ahead touch their keys sixteen at a time, as calls in their turn do | 47.8 |
| the clock does not open a key whose idle pages it would all spare | 46.8 |
| **both** | 45.7 |

Two more changes come from profiles of separate machines, and were not measured alone. Saving a working set took 5 to 22% of a loop that was behind, and now goes at a tenth of its pace
unless the loop is half idle. And a range that had not landed made no prefetches, even for keys that were on its disk.

## A bill itself
One thread read histories from six cached files, on a crowded machine. Variants ran side by side.

| | read, µs | take the pages in | `entries()` and the job's loop | KB allocated by the last |
| --- | ---: | ---: | ---: | ---: |
| before | 97 | 15 | 93 | 221 |
| like cells are decoded by their stride | | | 89 | 220 |
| **the same, with entries made at once and no array of numbers** | | | 82 | 182 |
| by stride, with the JVM's usual traps | | | 68 | 139 |

That is 0.19 ms, so **the aim of 0.15 is still missed**. The traps let the compiler drop the entries, but they make it [throw code away in a move](cold-workers.md).

A cold read of 68 KB took 84 to 100 µs of processor time, and 42 to 55 with `O_DIRECT`; a cached one took 17 to 30. We did not build direct reads. They lose when state fits in memory,
and on a cloud disk the device's bytes are the scarcer thing. Reusing read buffers would save under 2% of a worker's time by the profile, and was not built either.
