# Filters of map entries

## The problem
De-duplication by random ids cost about 80 µs an event once its state had outgrown the cache. Nearly every id is new, so nearly every read is a miss that finds nothing. A run's filter knew only keys and
states, and its name bounds say nothing about random names. So each event parked, and read one block from every layer. In a profile, the readers' threads took 36 µs of 81, and parking and waking about 10.

## Options
| option | |
| --- | --- |
| Filter every entry | Not built. A meter's slot is 14 bytes, so filters would be a tenth of the state: 1 GB for a worker's 10. Name bounds already serve such maps. |
| Use the filters only on the readers' threads | Not built. Each event would still park, and a layer that is skipped says nothing about the names that follow, which would end read-ahead. |
| Add the entries to the filter that a segment has | Not built. Indexes would be several times as large, and a job that outgrew their cache would be slower than before. |
| **A second filter, asked on the loop** | Chosen. |

A segment's index ends with a filter of the entries whose sub-key is longer than 8 bytes, unless that would take over a sixteenth of the segment. The index's checksum covers it, and older builds read no further than the field before it.
When `MapState.get` finds a gap in memory, `AbsenceCheck` asks each layer's root and filter, if they are cached. If all rule the name out, the call goes on at once, and nothing is cached. In every other case it misses as before.
So it does until the spans of earlier owners have been folded into runs, since those hold writes that no run has yet.

The filters have a cache of their own, a quarter of `cache-bytes`. One is put there when its index is read, and is never read for its own sake. A job with more ids than fit therefore falls back to the earlier cost, and no further.

## Measured
One worker on four cores of a busy machine, with a cache of 32 MiB. Each round sends 500,000 new ids of 32 characters for 2,000 keys, to a map whose entries expire. These are single runs. They show µs of the whole process for each event, the last round with a profiler.

| state, MiB | 50 | 100 | 150 | 200 | 250 | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 54 | 59 | 65 | 100 | 99 | 82 |
| filters | 33 | 41 | 37 | 46 | 47 | 79 |
| **and a deleted run's filters leave the cache at once** | 35 | 38 | 33 | 47 | 47 | 61 |

Without the last change, the filters of compacted runs pushed out live ones, and those never came back.

A run of 450,000 ids on real processes, with a cache of 8 MiB, went through a rescale and a kill. It reported exactly the 22,468 repeats that were sent.

## What is left
We had guessed 15 to 20 µs. Reads fell from 30 µs to 4, but each new id is now a page of one cell in its key's tree. Searching and sweeping those trees takes about 12 µs, and the collector 14. Flushes and compactions take 9.
Ids that are a `Long` are not filtered, and a repeated id still reads every layer down to the one that has it.
