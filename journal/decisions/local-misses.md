# Local misses: a fast clock, and bursts

## The problem
In an outside test of 47b3386f1, a worker with 10 GB on two cores did about 7,000 events a second when nearly every reading opened a new quarter hour. Bursts of old readings overloaded one too, with no rescale,
and the collector then took a quarter of the machine.

## Two measures

    ./tidewater bench misses --jar plain-job.jar --generator com.kestrel.metering.History --keep-history DIR

That gives one worker one core, 50,000 meters with full history, and 2,600 bytes of cache for each. A quarter hour begins each second at 15,000 events/s, and then 250 meters a second send 28 old readings each.
It prints the worker's processor time for an event, with the collector and the kernel, and checks every answer. At 00a6ff5ef both loads filled the core, and the first had 0.5 misses an event.

`CostOfAMiss`, among the adapters' tests, has the same two loads on one thread, with a real cache and seven layers of real files. Its rounds repeated within 10% while the machine was calmest.
**The real worker's figures do not.** The machine's other cores were full, and one build cost from 54 to 58 µs in two runs, and once 156 with fewer cached files. So builds ran side by side, and we also counted reads.

## The limit
A miss needs one block. Asking whether the page cache has it and reading it take about 4.6 µs on this machine, of which the read alone is 3. A reading on the fast clock passes 200 bytes of old cells, and a load brings 440, so it needs 0.45 misses.
At 6 µs each, that is under 3 µs an event. A burst needs its history once, which is about 60 µs, or 2 for each of its readings.

## What we found
**1. A read of a day-old entry visited every newer run.** One reading in a hundred is late by up to a day, so each run's name bounds cover that day for all keys. Such a load made about eight reads where one had the cells.
That was also too many for the loop, so the call was parked. A block that has been read in vain now leaves a small Bloom filter in memory, over each of its keys' numbered entries in steps of sixteen (`PrefixFilter`).
The block's other keys then pass over that run. Filters are not stored, so they also serve inherited runs and older levels, and a job that never reads in vain has none.

**2. Waiting cost more than what it saved.** The loop refused a query of over three runs, and a key's seventh load in a row, so that a waiting call could find the rest of its burst. While that call waited, hundreds of ordinary events
were run ahead. Each used a pooled call, which is an old object, and the collector paid for every reference stored in it. Now the loop reads any number of runs once it has found the oldest in the page cache, up to its 128 KB.
A burst has its map read at once, and keeps it until the next tick or the next burst. Both still wait as before when the device is needed.

**3. A third of all flattenings made a new array,** which was 14 MB/s for the collector to copy, mark and clear. Keys now pass their arrays on (`SpareArrays`).

**4. Opening a key waited for memory once for each page,** since each bound says where the next lies. It now touches the whole array first, and copies the bounds in place of looking them up.
Over the budget, a key also gives up the pages that it has passed while it is open anyway.

## What each gains
One real worker, in µs an event. The rows are single runs at different times, some with counters compiled in, so only large differences mean anything.

| | fast clock | of that, the collector | blocks read a second | calls parked a second | bursts | of that, the collector |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 00a6ff5ef | 68 | 8.9 | 25,400 | 2,490 | 48 | 14.5 |
| with 1 | 56 and 61 | 6.3 | 7,500 | 14 | 62 and 71 | 20.7 |
| with all four | 54 | 3.0 | | | 33 | 3.1 |

So 1 does nothing for bursts. Those two runs were worse than the first row's, but the old build has cost 78 there too. We did not time 2, 3 and 4 apart. The fast clock parks nothing after 1, so its collector's gain belongs to 3 and 4:
a young collection promoted about 1.5 MB, and not 8. Opening fell from 3.9% of the worker's time to 1.6, and flattening did not change.

These pairs ran side by side, each on two cores with its own broker and sender. In brackets is the rate that the worker reached, where that was well short of the load. Every answer was right.

| | fast clock: before | after | bursts: before | after |
| --- | ---: | ---: | ---: | ---: |
| as above | 73 (13,200) | 58 | 51 (18,800) | 35 |
| `--warm-up 140s`, so that the day-old cells are the job's own | 64 (13,700) | 62 (14,000) | 78 (12,300) | 38 |
| `--warm-up 100s --page-cache 60 --rate 10000 --bursts 150`, with five threads waiting for each core of the machine | 176 (5,400) | 156 (5,900) | 97 (9,400) | 68 |

**The second row shows no gain on the fast clock.** The day-old cells then lie in newer runs, so probably fewer lie above them. But Kafka's thread, which did not change, was also 40% dearer in the new build's run, so its core may have been slower.

| `CostOfAMiss`, µs | before | after |
| --- | ---: | ---: |
| a key's first event, with five misses | 87 to 90 | 37 to 40 |
| a reading on the fast clock | 17.3 to 17.6 | 10.7 to 10.8 |
| a reading in a burst | 26 to 27 | 8.2 to 8.5 |
| a late reading by itself, with two misses | 35 to 37 | 29 to 32 |
| a bill | 194 to 198 | 139 to 149 |
| an event that misses nothing | 1.3 to 1.4 | 1.2 to 1.3 |

The figures in [cold reads](cold-reads.md) are from four layers with no late writes, and cannot be compared with these.

## What lost
| option | result |
| --- | --- |
| Keeping a just-opened key's pages in a table, so that the old key points at nothing new (e3198f014) | Refinement took 1.7 µs an event, and not 1.9. That is within the noise |
| Guessing where a hash lies in a block index, and passing over runs of values by their family (e3198f014) | Nothing: the search was 2.4% of the worker's time either way |
| Twice the read-ahead | Loads fell from 0.40 to 0.24 an event, but its cost only from about 10 to 9.7 µs, since keys are larger to open. With 2,600 bytes a meter it rose from 9.5 to 13.6 |
| `-XX:-G1UseConcRefinement` | Before 2, bursts fell from 62 to 44 µs, and the median pause rose by 7 to 10 ms. After 2, refinement takes only 1.1 µs there |
| Still refusing a scan of over three runs on the loop | With 300 bills a second among 6,000 events, the engine's thread took 30 µs an event, and 26 without the rule. That is one pair, in which Kafka's thread differed as much |
| Storing the filters in the runs | Not built. It is a new format, costs every flush, and does nothing for the runs that exist |

## What stands in the way
**A miss takes about 12 µs on one warm thread, and not 10.** Its two system calls take 4.6. Finding the block takes 1.5, asking the other layers 1.5, and making a page of the cells and taking it in most of the rest.

**In a real worker the same miss took 24 µs, and 40 at the busiest time.** That worker shares one core with Kafka's thread and the collector, and its machine's last cache with 31 busy cores. Its profile is flat, and no method has over 3%.
Loads are a fifth to a quarter of its time, and a quarter of that is the kernel's. Opening, flattening and sweeping keys are an eighth.

Only pages that are read and written inside the flat array would remove that eighth. They would replace most of `worker.cache`, and were not built.

A map with gaps between its numbers outruns the filters, which look 49 to 64 numbers ahead. Such a load reads again with all the runs. That took 1.2% of the worker's time once the day-old cells were the job's own.

## Wrong guesses
- **That the collector's refinement came from the keys' references to their pages.** Under bursts it came with running ahead, and went with that.
- **That flattening was dear because a step is long and the pages have gone cold.** A step has only about 30 events. We do not know why it costs a real worker 3.8 µs and `CostOfAMiss` 1.4.
- **That nothing relied on bounds being shared.** Prefetches that had been put off were told apart by their array, so a key could have filled their queue with repeats. We found that by reading, after it had been merged.
- **That a filter goes with its run.** A read that is under way can leave one behind, and a full cache took no new ones. It now takes one in 256.
- The first test of bursts passed without the line that it was written for, since its helper dropped the map before each call.
