# Making the peers hard to beat

A comparison is worth as much as the other side's tuning. These are the places where the first version was unfair, and how
that showed. The runs were single and small, on a busy machine: they show a direction, and are not results.

- **One job, not three.** The peers call the metering example through the job API, over their own stores. A second
  implementation would have made the comparison partly one of JSON parsers.
- **One result a commit.** At first the peers wrote a result for every event, on the guess that uniform traffic seldom repeats
  a meter within a commit. Draining a backlog, it does. With results held until the commit (and head records cached on
  Flink's heap), events per worker CPU-second over 5,000 meters went from 74,000 to 123,000 on Flink, and from 92,000 to
  231,000 on Streams. The fewer the meters, the more every engine gains, so a throughput figure needs its meter count.
- **A stall belongs to its own command.** Events in flight at a kill were scheduled in the second before it, which was the
  shrink's last. So Streams' shrink seemed to add 3.5 s, where its own worst second had a p99 of 1.1 s. `grow-shrink-kill` now leaves
  that second out of every stretch.
- **Warm-up replicas.** With one for each partition, Streams needed two probes, 124 s, to even out a grow from 3 to 5. Its
  assignor moves standbys too, so the limit is now out of the way.
- **Flink's spares** run the job once before the load begins, as a spare that had never loaded a class would not be warm.
- **ForSt** stopped within seconds: the JobManager deleted a file that the database still listed, and every later checkpoint
  failed. Retaining 300 checkpoints avoided it in every run since.
- **The same flushing.** A plain `compare` always gave every engine a broker that does not flush. But a peer that was run by itself got one
  that did, and `compare --fsync` turned flushing on for the peers alone. Both favoured Tidewater, and were found by reading the code.

## The second comparison
By then Tidewater compressed what it wrote, and the example had become a plain job that reads two pages of history for each reading. The peers had followed neither change.
These are single runs of one worker on four busy cores. Their CPU figures vary by a quarter, and their bytes hardly at all.

| producer's compression | Flink: bytes an event; thousand events a CPU-second | Streams: the same |
| --- | --- | --- |
| none, as before | 194; 23 | 288; 27 |
| LZ4 | 117; 20 | 180; 23 |
| **zstd, level 1** | 88; 27 | 142; 21 |

- **Caching pages** (`1d80a16f`) took Flink from 24 to 30 thousand events a CPU-second, and stays. It took Streams from 26 to 23, and was taken out again. We thought of it only after the published runs.
- **Checkpoints every 2 s** took Flink from 20 to 29 thousand, and its steady cores from 1.25 to 0.76. Its p99 went from 250 to 2,282 ms, beyond the job's limit of 500, so 100 ms stays.
- **Each command waits for the last one's backlog.** Flink's shrink had seemed to add 29 s, when its events had in fact waited through the kill too.
- **Streams' write buffers** now count against its memory, as Flink's do. Otherwise its many stores would hold much of a state that is meant not to fit.

### State beyond memory
The first attempt, at `41ef67b1`, had 32,000 meters with full history, 128 MiB of cache a worker and 20,000 events/s. We had allowed 335 s for a run, which was a wrong guess:
five engines on one disk needed 135 to 180 s to load the history, all but the first version, which needed 33 to 67. The host also withheld up to 32% of the processor time.
Only 6 of 15 runs ended in time, and none of Flink with RocksDB or of Streams. One of Streams' failed to create its topics on a broker that had only just started, which is mended.
Those six had every answer right. This is the calmest of the three rounds, and no result:

| | Tidewater | Flink, ForSt | first version |
| --- | ---: | ---: | ---: |
| p99 that a rescale adds, ms | 53 | 20,887 | 213 |
| steady p99, ms | 35 | 199 | 19 |
| thousand events a CPU-second, draining | 122 | 20 | 165 |
| broker bytes an event | 181 | 102 | 428 |

`side-by-side disk` now has half that state, cache and rate. Its working set still fits Tidewater's cache. One that does not has not been compared.

At that size, three rounds at `84ca9830` took 250 to 277 s each, on a machine of 32 cores that ran nothing else. The host withheld under 1% of their time.
[The benchmarks](../../docs/benchmarks.md#with-state-beyond-memory) have the table. This is what a rescale added to p99 in each round, in ms:

| round | Tidewater | Flink, RocksDB | Flink, ForSt | Kafka Streams | first version |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1 | 38 | 7,945 | 4,355 | 1,665 | 97 |
| 2 | 71 | 5,462 | 5,457 | 5,448 | 370 |
| 3 | 25 | 4,443 | failed | 3,158 | 795 |

- **ForSt's third run failed,** and left no report. We do not know why, because we had not kept its log when the machine was given back. It was not repeated.
  The other four may have had more of the disk in that round.
- **Tidewater's steady cost varied widely:** 15.9, 8.9 and 24.1 thousand events a CPU-second, each over 20 s. No other engine's best and worst were more than 13% apart. We did not look for the cause.
