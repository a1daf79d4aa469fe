# The cut of a growth

## The problem
A growth moves keys to other partitions, and their first events there need a watermark to be judged by. They got the one that their range had when the job noticed the growth, which is lower in a backlog.
So an erasure kept records that it dropped in calm ([ER1](../bugs/bug-ER1-erasure-without-a-sound-mark.md)), and timing decided which events were late ([LX3](../bugs/bug-LX3-keys-take-their-watermark-along.md)).
Kafka does not record where in a partition a growth came. Only somebody who watches can.

## What we chose
The leader logs the ends that it had at its last denial of the growth. [The protocol](../../docs/protocol/inputs.md#the-cut-of-a-growth) has the rule.

On real processes, 60 keys went from two partitions to three, and each then sent an event that lay between the old partitions' watermarks. By the rule 22 of those count.

| run | 9d552cb60, `lateTo` | 9d552cb60, `isLate` | now, `lateTo` | now, `isLateEvent` |
| --- | --- | --- | --- | --- |
| calm | 36 | 36 | 22 | 22 |
| the worker is paused | 37 | 60 | 22 | 22 |
| it is paused, and the whole job then restarts | 37 | 60 | 22 | 22 |

Each ran once. The 36 and the 37 are different keys.

The parts were not run apart, but the planted bugs take each out. The partition's own watermark mends the calm run, and the cut makes the backlogs agree with it.

## What we did not choose
These were weighed against the code or in `verify/model/cuts.pml`, and not built.

| option | why not |
| --- | --- |
| Log the cut with the growth. | A growth is proposed only when a worker has seen it. With the workers down, the cut would be in one leader's memory for the whole outage. The model loses it. |
| Let the old epochs run up to the cut, and close there. | It needs no stored floor. But the whole stage would wait for its slowest or blocked range. |
| Hold all of a range's sources at the cut until the last is there. | It needs no stored floor either, and was our first guess. At a second growth it deadlocks: the gate holds a later source until the home partition has passed the cut. The model shows that. |
| Take the home partition's watermark at the cut. | From the second growth on, the home may be far ahead of the partition that the key leaves. Events that calm counts would be late. So the lowest of the earlier sources counts. |
| Read the new source at once, and raise its watermarks afterwards. | `steppingAtMost` and the question about a leap measure from the watermark before, so they would still depend on timing. |
| Take any reader's watermark for an old partition's. | An added source's may only be the floor from its own home. That would make another home's sound events late. |

Two things were built first and then replaced, since a second reader showed that the job could know better. At 39b731900 only the leader polled, so its death just before a growth lost the cut.
And a partition's own watermark came only from readers that had risen above their floors, so after a second growth a late event could count. An added source now keeps that watermark beside its own.

## What an outside test then found
Four wrong answers, on real processes. Each is mended, and its script now passes.

| find | before | cause | mend |
| --- | --- | --- | --- |
| [TB4](../bugs/bug-TB4-two-growths-in-a-backlog.md) | 616 of 2,400 sound events were late | A new source judged records from before the cut by the floor. | The floor holds from the cut on, and such records go to the earlier source. |
| [TB8](../bugs/bug-TB8-steps-from-the-floor.md) | 26 of 120 | It also stepped on from the floor for them. | Before the cut it goes by its partition alone. |
| [TB7](../bugs/bug-TB7-a-partition-from-level-two.md) | 25 of 41 late events counted | A source from level 2 never kept its partition's watermark. | Every added source does. |
| [TB3](../bugs/bug-TB3-a-paused-leaders-cut.md) | 58 of 120 counted | The leader logged its own old ends. | Standbys offer theirs. |

We first mended TB4 by the floor alone. That passed the script, but the returning key's old records still ran after its newer ones. When the twins showed such a record a later broadcast table (`GROWTH_IN_TWO_STEPS`, seed 4), we blamed that order.
The seed still failed once it was mended. The turns and the windows found a record's source by its partition, and after two growths a range can read one partition in two sources.
For TB3 the leader could have asked the standbys before it follows. A standby that is down would then stop the stage for a timeout at every growth.

## What it costs
Each controller asks for the ends of each input with event time ten times a second, through the poller that writes ticks. Nothing is logged until a topic grows.
A range that is behind reads one batch of each source again at the cut. A new source waits for the cut, which is before the ends that its gate waits for anyway.
Until its partition has passed the floor, it works out two watermarks for each record. None of this was measured.

## What remains
- A range that keeps up may have gone by records from after the last poll, up to about 100 ms of them. One that is behind has not.
- There is no cut if no controller that ran just before the growth lives to tell a leader before the job follows, or if the job starts from a savepoint from before the growth.
- A partition that was added below level 3 has its own watermark only from the records that were read after the upgrade. If it has had none, an event that is late only there counts.
