# Importing state

**The problem.** State could enter a job only through its input. Somebody who came from another engine had to replay history that Kafka no longer had,
and a benchmark spent most of its time loading. A job that started from a savepoint also rewrote all of it at once.

## What was measured
100,000 meters with 3,360 slots each, 40 partitions, two workers. These are single runs, made at the same time on a 32-core machine whose load average was
between 75 and 150, so they show the ratio and little else.

| | through Kafka | imported, on 4 threads |
| --- | --- | --- |
| until the history is in | 538 s, at about 6,500 profiles a second | 108 s for 4.7 GB, and 23 s until the job ran |
| from the command to live traffic | 573 s | 166 s, of which 21 s went on warming up the spare |

After a grow and a shrink, the imported job had 78 MB of files of its own. All 382,009 answers were right, among them a bill for every meter.

| on one core | |
| --- | --- |
| from the metering generator | 23 MB/s of savepoint, or 1.7 million entries a second |
| from an export | 10 MB/s of JSON, or 74,000 lines a second, over a run of 1 million lines with the JVM's start |

The generator's profile is flat. Its entries are 14 bytes each, so the cost is by the entry and not by the byte.

## Choices
The alternatives here were reasoned about, and not built.

- **Shards divide the partitions, not the input.** Dividing the input would read it only once. But every partition would then have a run from every shard,
  nobody would see a cell that was given twice, and a list could not be put together. A generator pays nothing for the keys that it skips.
- **A generator only writes.** State handles that can also read, as Flink's do, would need a cache and the runs behind it. Without them a key can be of any size.
- **Lines are sorted twice.** The first sort has the line's number in each cell's name, so that a repeat can be reported with both its lines. It also shows where a list ends,
  and what the queue of a state with a time to live must hold. A generator's plain values and entries skip it.
- **An export adds bytes only where it must.** What it shows of a value can lose something, as `toString()` does. Adding the bytes to every line would double the export and
  make editing unclear. So the export tries to read each value back, and adds the bytes where that fails. This makes exports slower.
- **Detaching is a mark in the store.** The controller lists the savepoint's files in every audit already. A mark needs no record in the control log, outlasts every node,
  and reaches all the jobs that read the savepoint.
- **Runs are cut at 256 MB**, into at most eight for a partition's family. A move copies only the stretch of a run that it needs, so this only lets a new owner read locally sooner. It was not measured.

## Slow servers
[At 2 TB](../runs/the-fleet-on-separate-machines.md) the last tenth of the bytes took nearly as long as the rest. A thread merged a file, uploaded it, and only then began the next.
So it stood still whenever its file was for one of the few servers with slow disks. Two things changed:

- **Uploads run in the background**, three for each sorting thread. The bound is for the scratch disk, which holds each file until it is in the store.
- **A spread store gets each file in one request.** Such a server kept the parts of an upload as files, and then copied them into one.

One partition of 1.1 GiB went to four S3Proxy servers, one limited to 20 MB/s and the others to 60. These are single runs on four busy cores, and include making the state.

| | before | after | from |
| --- | ---: | ---: | --- |
| the import, s | 55 | 33 | both changes; the limits were on the network, so mostly the first |
| written to the servers' disks, MB | 2,374 | 1,187 | the second |
| read back by the servers, MB | 1,189 | 0 | the second |

Every server still gets an equal share, so an import takes at least as long as the slowest needs for its own. Two ways around that were not built. Sending a late file to another server
would overfill disks that are sized for an equal share. Leaving out the slower of a mirrored pair would leave those files with one copy.

## Found on the way
Moving a savepoint to another number of partitions wrote a run for every family, and so wrote every cell a second time as a working set. The sort that both now share is told each cell's family.
An export did not show which keys of a joined range were ahead of the rest, so its offsets could not have restarted a job exactly.
