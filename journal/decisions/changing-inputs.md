# Inputs that are created again, trimmed or grown

## The problem
Version 0.1 was tried from outside on three stock brokers, and we repeated each run before changing anything.

| what was done | 0.1 | now |
| --- | --- | --- |
| the input deleted, created again, and sent to | resumed at the old offset once the new log had passed it: 5,000 of 20,000 events lost, and `status` healthy | blocked, also after a restart; 20,000 of 20,000 after `reset-input` |
| 4 partitions doubled to 8, under one-second windows of 100 events | nine windows published as 52, while `status` said "The job is held" | none published; a job restored on 8 partitions published all as 100 |
| a new job on an input with 20 s of retention | all four ranges blocked for good, no output | running |

The causes were three assumptions: that a topic's name identifies it, that growth always misplaces some key, and that the earliest offset
is still there a few seconds later. The simulator had shared all three.

## Moving a range's offset
Offsets live in checkpoints, which are split, joined by their lowest offset, and carry leads.

| option | why not |
| --- | --- |
| job offsets that are Kafka's plus a base, which each reset raises | offsets show in dead letters, reads, the status and savepoints, and each would need translating |
| a generation beside every offset | changes commits, leads and every comparison, for a rare event |
| **a plan that renews every range of the partition, with the reset applied between the two epochs** | chosen: checkpoints are unchanged, and one function, `Layout.startOf`, has the rule |

A new job's start uses the same path. A worker could have taken "earliest" by itself, but two ranges of one partition could then start at different
records. Our first version moved the start when every range said "deleted" and had committed nothing. The simulator refuted that at its seed 188: a range had read
25 offsets while its commit was stuck. Ranges now say whether it is their very first offset that is gone.

## Stopping before a wrong window
| option | why not |
| --- | --- |
| count the partitions every second | a second of wrong windows; kept for stages without event time, whose results are only late |
| ask one broker after each read | it may not have heard yet; planted as a bug, and caught |
| ask Kafka's controller, with a `CreatePartitions` that only validates | needs permission to alter somebody else's topic |
| apply records at once, and hold back only the watermark | which events are late would depend on timing |
| **ask all brokers after each read, and wait for all but one** | chosen |

The question is a `ListOffsets` for the first partition that should not exist, because a `Metadata` answer grows with the topic. Brokers count each such
answer as an `UNKNOWN_TOPIC_OR_PARTITION` error in their request metrics. We built and measured only the chosen option.

### What it costs
One worker, three brokers, 1,000 events a second on four partitions, and 12 s for each run, with 0.1 and this change in turn. Latency is from a producer's
send to a consumer's poll. The machine was overloaded by other work, with a load average of 28 to 84 on 32 cores.

| job | build | median latency in three runs, ms | `ListOffsets` a second, all brokers | `Metadata` a second |
| --- | --- | --- | --- | --- |
| with event time | 0.1 | 35, 55, 41 | 0 | 0 |
| with event time | now | 47, 47, 65 | 236 to 261 | 3 |
| without | 0.1 | 57, 31, 46 | 0 | 0 |
| without | now | 50, 51, 58 | 0 | 3 |

The request counts are steady. Brokers served about 278 fetches a second in every run, the measuring consumer's included, so a job with event time
sends about one small question for each fetch. The latencies settle nothing: a job without event time has no new step on its path, and yet differs as
much. By design, a job with event time waits one more round trip, and up to a millisecond for each broker. That should be measured on a quiet machine.

## Another number of partitions
Runs are sorted by a hash that does not depend on the partition, so a new partition could simply have used the runs of all its possible origins. But the keys that
went elsewhere would have stayed for ever, and come back to life at the next change. So the controller rewrites the state once, as an external sort.
In one run, 488 MiB of 400,000 keys went from 4 partitions to 7 in 13 s with a heap of 192 MiB, and all 2,000 keys that we then sampled had their state.

We had expected a refusal to be rare, and "use a new topic" to be enough advice. In the simulator the first restore was refused in over a third of
the runs that grew the input, since some producer is nearly always late to hear. And nobody can copy the unread records by hand, because ranges of one partition stop at different offsets.
That is why `savepoint copy-unread` exists.

Those ranges also have different watermarks, and ranges that are joined at one offset take the higher. On a new topic that would have made on-time records late, so
each starts at its own first record there.

## A lost tail
A fetch names the leader epoch of the batch before it, and the broker says if that is gone. An owner that starts past the end of the log blocks too. Our first version
overlooked the leads of a joined range there, which the simulator found at its seed 408. At first the epoch was kept only in the worker's memory, which
left a gap. [It is now in every checkpoint](../bugs/bug-K4-lost-input-tail.md).

## A savepoint that retention has passed
A restore used to be refused if one saved offset was gone, with the advice to give `--fresh-input`. On the same topic that read every other partition again
on top of the saved state: in a test from outside, 1,247 of 2,230 events were counted twice while the job was healthy. We had even tested that replay as a feature.

We could have made `--fresh-input` keep the offsets when the topic id is the saved one. But one option would then have two meanings, chosen by an id that the operator
does not see, and savepoints of 0.1 have no id. We could also have let the job start and block, for `reset-input` to mend. But `copy-unread` and the check of a grown topic
need the answer before any job exists. So there is a second option, `--skip-lost-input`, and `--fresh-input` is refused where the id proves it wrong. The test of the
replay now expects that refusal.
