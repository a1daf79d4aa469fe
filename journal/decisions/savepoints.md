# Savepoints

At feature level 1 the copying is [incremental](incremental-savepoints.md).

## Pin, or copy?
A checkpoint is runs in the store with journal spans on top. The design said to pin them against the collector, which costs nothing
at first. We copy instead, and pin only while the copy is made.

| | pin | copy |
| --- | --- | --- |
| to take | a control record, and folding the spans, or the journal is never trimmed again | rewrites all state |
| when its job is gone | nobody knows which of the job's runs may be deleted | a prefix that stands alone |
| a job started from it | must keep another job's collector away, with no log in common | one claim, on one owner |
| to export | a merge of up to dozens of layers | a scan of two runs |

People take a savepoint because they are about to do something to the job, so it should not depend on it. A plain copy of the objects
was not possible anyway: a block's checksum covers its run's name. The merge that we had does the rewriting, and drops deletions too.

The price, on three shared cores with two workers, 906 MiB of metering state and 10,000 events/s (one run, for orientation): 64 s, which
is the uploads' idle pace of 8 MiB/s a worker. The median of the seconds' p99 was 35 ms before and 34 ms during. The worst second had
122 ms, as the copying began; we suspect the replay of the spans, which is decoded on the loop. No event took over 131 ms. With the controller and a worker killed a third of the way through, a second savepoint came out at the same size, with no stray
runs. Its 67 million cells took five minutes to export on one thread.

The garbage trap has a new form here. A checkpoint on its way to the controller can be older than the report that the collector
goes by. So the collector rests from the request until the cut is logged.

## Between stages
Checkpoints of two stages do not fit together unless the records in the internal topic are accounted for.

- **Save the records in flight**, as unaligned checkpoints do. Nothing pauses. But a partition mixes the records of all senders, cut at
  different moments, so each record needs its origin or each sender a marker in every partition. And the new job must then write them
  again exactly once, with the marks among them.
- **Pause the senders until the readers have drained.** Nothing is in flight, so the new job starts on empty topics. It is a stall, of a few
  commits: 36 ms in one run of `SavepointsIT`, which has two stages and a light load.

We chose the pause, bounded it, and rehearse it first so that a job which would not drain is left alone. It does not rest on time: the
controller asks afterwards whether it held. Paused ranges must also hold back their marks, or a later stage's watermark could be ahead of theirs.

## What the simulator said
The second job of each seed starts after all else of the first has been destroyed, and must let go of the savepoint while somebody keeps
trying to delete it.

- The first draft began cutting before its request was durable, so a deposed leader could have paused a job. It showed as savepoints
  that were older than their own record.
- Four bugs are planted in every build. These were planted once, and caught: no pause (seed 11), a collector that works during the cut (41),
  a cut before its outputs are published (2), a value read that misses an unencoded write (3).
- Two more went unnoticed in 300 seeds: ignoring that a pause had lapsed, and that a paused range had moved. Random faults, and then slowing the
  controller from the request on, mostly missed the moment. Slowing it just as it asks for a pause catches them, at seeds 48 and 157.
- It did not find this one, which came from asking why it must forgive a controller that refuses a damaged manifest. That controller
  withdrew the job's claim. Had it been deposed meanwhile, its successor's savepoint could then have been deleted while in use. Leaving the claim
  in place let a claim and a deletion both lose, as `CatalogTest` said. So each controller now has a claim of its own.
- One seed in a thousand ended with a deletion's mark in the store. The store had not answered its upload, and made it three seconds later,
  when a second deletion had finished. Nothing can forestall that, and deleting again removes it. The simulated operator now does.
