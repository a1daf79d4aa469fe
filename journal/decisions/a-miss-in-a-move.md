# A miss in a move

## The problem
While a range's state is on its old owner, its events cost 1.5 to 3 times as much, and a receiver that is nearly full falls behind by seconds ([K46](../bugs/bug-K46-latency-not-shown-at-size.md)).
We profiled both ends with async-profiler, in 1 → 2 → 1 moves of two-core workers.

    job='--jar plain-job.jar --generator com.kestrel.metering.History --worker-cores 2 --worker-heap 2g --aged-days 0 --set move-deadline=25s --steps grow,shrink'
    ./tidewater bench moves-small $job --cases bills --meters 50000 --history 3360 --rate 18000 --bills 50
    ./tidewater bench moves-small $job --cases quarters --meters 150000 --history 700 --rate 16000

**This measure does not repeat within 10%.** Other work kept the machine's load between 35 and 110, and the same code's time varied by more than that. So trust the shares of a profile more than its sums. Every answer was right in every run that ended.

## The limit
To find, pack and take in a key needs about 3 µs on each side. What a profile shows is mostly code that runs with cold caches: on a full receiver, to ask for one piece of a file took 80 µs,
and one reading of the thread's processor time 16. So the lever is to do things less often, and a loop in a microbenchmark says little. The stack walk below took 4 µs in one.

## What we changed
| | before | after |
| --- | --- | --- |
| the walk for held monitors, for each miss under bills | 54 µs | 18 µs with restarts alone, of which 7 were sampled looks; those are now a tenth as many |
| its share of a receiver's loop under `quarters` | 9% | 2%, and 1% to unwind |
| `OnDemandFetcher`'s share of a full receiver's loop under bills | 6.0% | 4.2% |
| `SstCopy`'s share of it, with its larger pieces | 4.2% | 2.2% |
| the longest wait in `BusyShrinkTest`, by sharing the shortfall alone | 2,141 ms | 1,213 ms |
| the same with 35 bills a round, and not 40 | 691 ms | 483 ms |

The last two rows are simulated, and so exact. The others are one run each.

**Restarts instead of parking** (`CallRestarts`). Most calls miss a few µs after their start. Such a call is now unwound, and starts again with the pages that were loaded for it, so the cache still need not keep a long scan.
The loop's adapter says whether a call has run for less than parking would take (`ShortRuns`), so a job that computes before it reads is parked as before. So is a call after four restarts, or one that has read 4 KB.

**Fewer messages** (`FetchBatching`). Once the loop is less than half idle, the misses of all ranges leave at the same instants, up to 8 ms apart, and each reads up to four times as far ahead.
The wider read-ahead can only help from a key's second fetch on, and our moves were too short to show it. In `BusyShrinkTest`, which charges for keys and not for messages, the waiting costs 50 to 70 ms.

**Cheaper copies.** A copy of over 24 MiB/s asks for three chunks at once, and a task decodes so large a reply. A large piece is compressed only if a sample of it shrinks.
`SstCopy` built dozens of streams for each range in each tick, which took 17 ms a second on separate machines. `EventLoop.cpuNanos` looked its bean up each time, which took 8 to 25.

**The old owner leaves a flat key flat** (`RangeCache.loadToSend`). To open it for a fetch and flatten it again took 100 of its loop's 400 ms a second on separate machines.
An answer that meets none of the key's pages is now sent as the runs gave it, and is not cached. `SentPagesTest` shows that. We did not time it afterwards.

**A receiver shares its shortfall** (`TaskPriority`). In a shrink under `quarters` the median event waited 0.1 s while 50,000 were unanswered, since equal turns left the whole shortfall to the new ranges.
While a range is landing, the oldest record now goes first, up to an age of 0.4 s. [An earlier trial](cold-reads.md#in-a-rescale) had too small a shortfall to show the gain.
The price is that a worker's other ranges can wait that long too, also in a failover.

## Whole moves
These are ms added to p99 in the worst second, from one run each.

| load | build | grow | shrink |
| --- | --- | ---: | ---: |
| `quarters` at 9,000 events/s | before | 106 | 213 |
| | restarts, batching and larger pieces | 91 | 81 |
| `quarters` at 16,000 | before | 52 | 732 |
| | restarts, batching and larger pieces | **354** | **1,077** |
| bills, with a ballast of 40% on a machine whose load was about 110 | all of them and the sharing switched off | 11,685 | 43,986 |
| | all on | 9,109 | 25,386 |

An event cost the first pair's receivers 63 and 56 µs. It cost both of the second pair's 48 µs, while code that had not changed ran 13% slower in the later run. **So these runs show no sure gain in p99.**

## Options that lost
| option | |
| --- | --- |
| A cheaper walk: `Throwable`'s backtrace, or a walker that stops at the continuation | 3.5 and 3.3 µs for 4.1 in a microbenchmark. To unwind took 0.3 |
| LZ4's acceleration | 0.20 ns a byte for 0.24, at a factor of 64 |
| Running ahead only the events that are likely to miss, told apart by their size | Not built. A bill always misses, but so does one reading in a hundred, and each of those would stop its range |
| Charging a full loop the true price of a copy's bytes | Not built. It would free about a quarter of a core, but a true share would take 400 s to land, and must land in 180 |

## Wrong guesses
- **That a loop with time to spare shows where the time goes.** With a ballast of 30% the first profiles were flat and the moves harmless. At 45% a receiver did a third of the events that it did once all had landed.
- **That cold code was the cause.** Over nine tenths of the samples were in fully compiled code.
- **That a worker is in a move while it has bytes to move.** A range with no files has none, and so the first version of the sharing did nothing in `BusyShrinkTest`.

## What stands in the way
- **A fetched key still takes the new owner's loop 11 µs,** without decoding its message or running its call again. The target is 8. We have no new figure for the old owner.
- **Running calls ahead takes a quarter to a third of a receiver's loop.** Most of that is the job's own work. About a tenth of the loop goes to the pending calls themselves, whose objects are cold when their turn comes.
- **Files must land in three minutes,** so their copy takes a third of a core whether or not events are late. Only fewer bytes help with that.
- **Sharing absorbs a short shortfall, and not a lasting one.** `BusyShrinkTest`'s hard case still adds 0.9 s, so K46 stays open.
