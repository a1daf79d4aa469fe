# Checking a restore

## The problem
One controller read a whole savepoint before its job was created, so that a damaged one was refused before any result
([Q5](../bugs/bug-Q5-job-started-from-a-damaged-savepoint.md)). Against a store that answers in 30 to 80 ms it read 29 MB/s. That is 18 hours for 1.9 TB.

## The options
| | wait at 10 GB a worker, 200 workers | damage is known |
| --- | --- | --- |
| the controller reads everything | 18 h, calculated | before any result |
| workers read everything, and hold their results until all have | 160 s, calculated from the 61 MB/s at which one downloaded | before any result |
| no check; blocks are verified when used, and by the scrubber | none | within 88 min, at the scrubber's 1.8 MB/s |
| **the controller reads for 3 s, and workers verify each file as it lands** | 3 s | by the end of the download; before any result if the savepoint is small |

Only the last was built. No option can give a wrong answer, since every block is verified whenever it is used. What the early check buys is that an
operator can still turn to another savepoint without repeating results. A restore is usually an outage, and damage is rare, so we do not make
everybody wait for that. Whoever wants it runs `savepoint verify`, best when the savepoint is taken and not when it is needed.

The controller's limit is a time and not a size, because its rate depends on the store. A worker verifies the copy on its disk, so the
check costs the store no request. Files that never come to the disk are left to the scrubber.

## Measured
One run, with 2.4 GB of metering state on one worker, such a store, and four cores that also ran tests. The controller read 130 MB, and created the
job 5 s after it began to lead. The job ran 28 s after `up`, which includes starting Kafka and the worker's warm-up. The download took 39 s more.
No step before the job runs reads more for a larger savepoint, apart from its manifest and one listing. 10 GB was not run.
In a second run the job ran after 23.5 s, and had all its state by 40 s. The load began only then, so the time to the first result was not measured.

## What grew with the fleet
[At 2 TB](../runs/the-fleet-on-separate-machines.md) the controller needed 75 s before it admitted a worker, though it checked nothing. We guessed at the number of files, which was wrong.
Its log and its machine's counters, read beside the code, gave these parts:

| | took, s | why | now |
| --- | ---: | --- | --- |
| opening the store | 7 | a client for each of 192 servers, in a cold JVM; the profile is flat | unchanged; one bucket needs one client |
| until the job was created | 54 | An import accounts for no output, so the ends of all 960 output partitions were confirmed, one after another. | All are asked for together, and the Kafka client joins them for each broker. |
| until the first admission | 13 | All 200 workers tried their code on the same few files. The controller sent them 50 MB/s of samples meanwhile. | Eight at a time do (`TrialTurns`). Once one is admitted, the rest of its build need no trial. |
| `finish-import`, before those | 34 | five requests in a row for each of 200 shards | All shards are read together. |

`FleetRestoreTest` holds the two in the middle. Giving each worker other samples would also have spread the trial's reads, but then any one sample that happens to decode would let a bad build in.

## Imports
An import read each file back from the store, to find out whether its scratch disk had changed it: 45,000 requests in a row for 9.5 GB. It now
remembers a checksum of each piece that it writes, and compares it as the upload reads that piece, as workers do. It makes no read of the store.
Damage on the way to the store is no longer found by the import, but by `savepoint verify` or by the restore.
