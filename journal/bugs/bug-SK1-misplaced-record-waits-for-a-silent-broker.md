# SK1. A misplaced record holds up its range while an unrelated broker is silent

**Fixed**, for one silent broker and a job that has the right `Alter` on its input. Rank 3, outage.

## How it showed
In [the benchmark of sick machines](../../bench/sick/README.md#figures), a broker that has only one output partition is frozen. In some runs, partitions that had nothing to do with it waited for seconds. Every answer was right.

## Cause
A record that seems misplaced may be a sound record of a topic that has just grown. So `RangeProcessor` rejects it only once `PartitionCheck` has heard that the topic has no further partition. A range keeps its order, so all its later records wait too.
`PartitionProbes` put that question to every broker. It did without one answer only if there were three brokers or more, and the input acknowledged nothing on one replica ([K28](bug-K28-growth-known-to-one-broker.md)).

The benchmark has two brokers and an input with one replica, and its load misplaces a record every few seconds. One that comes in the 3 s before Kafka fences the frozen broker waits for the rest of that time. With Kafka's own default the time is 9 s.
The seeded simulator could not show this, since it answers the question as one call, and not broker by broker.

One run on real processes confirms it. It had twelve `stalled-output` troubles on four cores, with `--window 5s --rate 6000 --history 96`, and all 743,009 answers were right.
The load was changed for that run, to note when it misplaced a record, and to misplace none in every second trouble.

| first misplaced record after the freeze, s | longest wait of a partition that is not stalled, s |
| --- | --- |
| 0.05 | 3.27 |
| 0.37 | 2.79 |
| 0.70 | 2.16 |
| 2.21 | 1.02 |
| 2.26 | 0.87 |
| none in the first 3.6 s, by chance | 0.07 |
| none, in six troubles | 0.06 to 0.13 |

So each long wait ended about 3 s after the freeze. The troubles with a move or a kill were not run in this way.

## Fix
Asking fewer brokers is not safe, and the old rule [already asked too few](bug-SK3-sound-record-rejected-on-the-word-of-laggards.md). So when all brokers but one have denied the partition, and the last is 10 ms late,
`ControllerCount` asks Kafka's controller. It decides the number of partitions, so no producer can know a higher one.

| option | verdict |
| --- | --- |
| Set the record aside, and hold back only later records of its key. | It needs no right, but changes commits, checkpoints and the start of a growth. Not built. |
| Change a setting of the job's own topic, and wait until a broker shows it. | That broker then has all earlier news. But 320 workers would write to Kafka's metadata many times a second. Not built. |
| A `CreatePartitions` for one partition more, which only validates. | A service that ignored that flag would grow somebody's topic. Not built. |
| **A `CreatePartitions` for one partition in all.** | It can change nothing, and the refusal names the number. That means reading a message, so any other wording counts as no answer. |

Kafka's controller answers such a request from memory, but only once its last write is committed. It writes an empty record every 500 ms, and no other is elected until 2 s after it was last heard.
So a deposed controller says nothing. That is [an assumption](../../docs/assumptions.md#topics), and `verify/model/denials.pml` shows that it is needed.

**What is left.** Without the right, with two silent brokers, or if the silent one is the controller, the range waits until Kafka has fenced them or elected another.

## Test
`AnnouncedPartitionsIT` freezes one of three real brokers, which Kafka does not fence, and gets its answer. With the quorum gone too it gets none.
`SilentBrokerTest` shows that with no answer the record waits, and other partitions go on. The seeded simulator answers the question as one call.
