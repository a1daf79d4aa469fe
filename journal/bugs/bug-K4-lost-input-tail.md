# K4. An input that lost its tail had new records skipped

**Fixed.** Rank 1, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
An unclean election cut an input back from 400 records to 200, and it then took 400 new ones. A worker that started after that gave results for only 200 of the 400, and the job was healthy.
So did a new job from a savepoint of before the loss, and a new owner after a failover, if the old owner had seen the loss while no controller ran.

## Cause
Kafka tells a reader about a lost tail only if the reader names the leader epoch of what it last read. That epoch was kept only in the memory of the process that had read it.

## Fix
A checkpoint now has *read ends*: for each leader epoch, how far the range has read in it. They travel in every commit, through splits and joins, and into savepoints and exports.
Every read names the oldest of those epochs, so the broker checks the log up to the read's offset. A read returns batches of one epoch only, so the range can check the rest by itself.
A joined range needs that, because some of its keys are ahead, and it would pass over new records for them. [The protocol](../../docs/protocol/inputs.md) has the rule.

One epoch beside each offset was the other way. But parts that are joined at one offset may have read different logs, and a range's offset can lie in a gap where its epoch is unknown.

A range that is put at the end of a quiet partition, by an import or by `reset-input`, reads the record before its offset once, to learn an epoch.

**What it cost.** About ten bytes for each range in each commit, and one more fetch at each change of leader. `Checkpoint` and `Section` each gained a field, which older builds skip.
If compaction has removed every batch of an epoch that a stopped job had read, and a replica that was rebuilt since then leads, Kafka reports a loss that did not happen. The job then blocks,
and `reset-input` to its own offset lets it go on.

**What it does not cover.** Savepoints of earlier builds have no epochs, and neither has an import until its job first runs. A lone Kafka 3.9 broker keeps its epoch through a restart (K51).

## Test
`LostInputTailTest` has a restart, a failover, a savepoint and a second loss after a reset. All four fail if commits leave the read ends out. `InputsTest` has the joined range and shared reads,
and `TruncationIT` shows that a real broker answers as the simulated one does. The first reproduction was run again on real processes in its three variants. Each time the partition blocked,
none of the new records was processed, and `status` named `reset-input`.

## Attacked
These were run on real processes, and all held. A partition that had been split, joined and split again blocked after an unclean election, and a later join did not free it. So did a job from an export that was imported again.
A restore on a topic that had since gained a partition was refused.

There was no false block on a transactional input whose leader was paused and deposed, which was then purged while the job was down, had a replica rebuilt from nothing, and had its other brokers killed in turn. Every result was right.

Reads that stop at their hard limit, and records that are held for their time, were only followed through the code. No fault was found there.
