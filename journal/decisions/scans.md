# Scans of a state

## The problem
In an outside test of 9d552cb60, finding the customers who were over quota took a savepoint, an export of everything and `jq`: 498 MB for 20,001 totals. A read needed a key, and an export had no filter.

## The options
Only the last was built. The others were judged by reading, and have no numbers.

| option | against |
| --- | --- |
| Take a savepoint, and filter its export | It copies every stage's files to answer for one state, and cannot be paged. The filter was built too, for those who need a snapshot. |
| Walk the cache, and load what it lacks | The cache is in no order, and does not know which keys exist. A scan would evict the working set, and run on the engine's thread. |
| List the keys from the runs, and read each by name | A miss for each key, and the same evictions |
| **Merge the range's runs and recent commits in a task** | It must wait while a new owner's inherited spans are on their way, where a read would ask the old owner. |

A range's lineage is all of its committed state, and every part of it is immutable. So a step takes the list of parts at the moment when a commit counts, which is also what proves that the worker still owns the range.

- **The cursor** is a partition, a hash, a key and a cell's name. It names no range, so moves, splits and merges do not affect it, and keys keep their home partition when the input grows.
  It carries the job's instance and the stage's layout, and a checksum over the scan's own parameters. A cursor in the wrong place would lose keys and show no sign of it.
- **A step is bounded** by 4 MiB of cells passed, and not only by what it finds. Otherwise a prefix that matches nothing, or one huge map beside the wanted state, would make a step that never ends in time.
  To go on within a key, it seeks by the block index, and reads the key's range deletions separately, since they lie at the key's start.
- **Expiry in processing time** goes by the time at which the step began to wait. By a later time, a value that an uncommitted call had just renewed would be missing, though no read could ever have missed it.
- **It needs the token that operates**, as an export does. Prometheus holds the token that reads, and an upgrade should not let it list every key.
- **An excerpt begins with a line of another type**, and not with a new field. An older build would skip a field, and import a savepoint that lacked the other states.

## What it costs
A billing job with 4 partitions and two workers. Kafka, the job and the reader shared three cores of a machine whose load was 80 to 120, so these are upper bounds. Each scan gave exactly the keys and values of the export.
The command's times are the worst of three, with its JVM's start. The others are of one run.

| seconds | 20,000 events | 2 million |
| --- | ---: | ---: |
| `scan` of the totals (201, and 20,001) | 1.8 | 1.8 |
| the same over HTTP | 0.4 | 0.5 |
| `export --state` of the totals (18 KB, and 1.8 MB) | 1.7 | 1.9 |
| `scan` of the ids, one for each event | 2.1 | 19.9 |
| the same over HTTP | 0.6 | 17.5 |
| `export --state` of the ids | 1.4 | 10.7 |
| the whole export (4.8 MB, and 498 MB) | 1.7 | 20.2 |

At 2,000 events/s, three stretches of 7 s with a scan of the ids alternated with three without. In all six the p99 of `latency_seconds` was in the bucket from 50 to 100 ms, so the scan added under 50 ms.
That histogram is too coarse to say how much less, and no heavier load was tried.

## How it is checked
`simulate --job SCANS` holds each page to P3 for the keys that it shows and those that it leaves out, through faults and moves, and ends one scan across a growth.
Each disturbed twin ends by comparing a scan of every declared state with reads by name, so after backlogs, restores and changes of the graph. No simulated scan is under way during a restore or a change of the graph.
`LayeredReadModelTest` compares steps with sorted maps.

## What is left
- Ranges are read in turn, and each takes a commit. A stage of 2,000 ranges therefore needs about a minute, however small its state.
- Each step sorts the range's recent commits again.
- A stage's values share their runs, so a scan of one value passes over that stage's other values.
