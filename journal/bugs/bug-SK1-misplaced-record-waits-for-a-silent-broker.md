# SK1. A misplaced record holds up its range while an unrelated broker is silent

**Open.** Rank 3, outage. A record in the wrong partition holds up its range while a broker is silent, even one that has nothing of that input. That lasts until Kafka fences the broker. It needs an input with one replica or `min.insync.replicas=1`, a cluster of two brokers, or two silent brokers. Give inputs three replicas and `min.insync.replicas=2`, and mend producers that misplace records.

## How it showed
In [the benchmark of sick machines](../../bench/sick/README.md#figures), a broker that has only one output partition is frozen. In some runs, partitions that had nothing to do with it waited for seconds. Every answer was right.

## Cause
A record that seems misplaced may be a sound record of a topic that has just grown. So `RangeProcessor` rejects it only once `PartitionCheck` has heard that the topic has no further partition. A range keeps its order, so all its later records wait too.
`PartitionProbes` puts that question to every broker. It does without one answer only if there are three brokers or more, and the input acknowledges nothing on one replica ([K28](bug-K28-growth-known-to-one-broker.md)).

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

## Design for a fix
Asking fewer brokers is not safe. A producer may have learnt the new number from the very broker that is now silent, and its sound records would become dead letters.

1. **Ask Kafka's controller too.** It decides the number of partitions, so no producer can know a higher one. A `CreatePartitions` that only validates, for one partition more, succeeds only if the topic has not grown.
   `PartitionProbes` would send that through a sound broker when one answer is late, and take the first proof. Stages with event time would gain as well.
   It needs the right `Alter` on the input, and a test on real brokers that a deposed controller gives no such answer. Without the right, the wait stays.
2. **Or set the record aside.** The range would commit its offset as undecided, go on, and hold back only later records of that key. That needs no right, but changes commits, checkpoints and the start of a growth, so it needs a model and a feature level.

The first is much the smaller. Neither has been built.

## Test
`SilentBrokerTest` fails only that question. `aMisplacedRecordHoldsUpNoOtherKey` is expected to fail, and checks that all is right once the brokers answer.
Its neighbours show that another kind of bad record costs no wait, and that other partitions go on.
