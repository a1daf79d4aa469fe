# Watermarks, and stages

**The problem.** Windows must give the same results whether or not the job was rescaled or a worker died. Ranges never wait for each
other and there is no barrier, so Flink's way, a watermark that flows along fixed channels between fixed tasks, does not fit: our
senders split, merge and move at any moment.

## Whose events tell the time?
| option | what goes wrong |
| --- | --- |
| a range's own keys | Which events are late depends on where the planner last cut. A range with few keys never fires its timers. |
| the minimum over a worker's partitions, as in Flink | It depends on placement and on read timing, and one waiting range holds back the others. |
| **all the partition's records** | A range decodes its neighbours' records too, if the time is in the value. |

The last makes lateness, and the place of each timer among a key's events, a function of the log. That is what lets the simulator
compare whole histories with a 100-line oracle and not just totals. The first option is kept as a planted bug
(`tell-the-time-by-own-keys-only`); seed 9 tells them apart. A stage without event time decodes nothing more.

A merge joins ranges at different offsets. The tempting rule, the higher watermark, makes events of the part behind late that were
not (`take-the-watermark-of-what-is-ahead`, seed 1). So each part's watermark waits with its lead until the range gets there.

## Across a re-key
| option | what goes wrong |
| --- | --- |
| bounded lateness again on the internal topic, as in Kafka Streams | A failover of one sender for a few seconds makes its records late. Results depend on faults. |
| the controller gathers watermarks and tells readers | Timers stop with the controller, and it must tie each watermark to offsets. |
| **marks in the topic itself** | One record for each worker, partition and round. |

A mark names a slice of hashes and not a sender, so nothing has to be agreed when ranges are cut. The reader keeps the minimum
and stores only that. We first thought that it had to store the whole table, which is as large as the fleet, in every checkpoint;
repeating unchanged marks once a second does as well, and without the repeats a reader that moves in a lull waits for ever
(`never-repeat-marks`, seed 404). Rounds stretch with the topic's width so that a worker writes at most 1,000 marks a second to
a topic. At 320 partitions that is a calculated 320 ms between rounds; it has not been run at that size. Where timers wait for them,
marks [also ride on commits](../runs/nexmark.md#where-a-windows-time-went), and a mark in a batch that is sent anyway does not count towards that limit.

Two topics reach one function through one internal topic. The other way, two offsets in each checkpoint, saves a hop for topics that
are partitioned alike, but touches leads, queues, reads and savepoints, and leaves the order of the two to timing. It was not built.

## Idle partitions
Flink leaves an idle partition out of the minimum, and tells downstream so. Here an idle partition's watermark follows the time of day
instead: no flag, no way back, and its own timers fire too. The price is that old events sent after a pause are late, so it is opt-in.

A watermark cannot be taken back, so one worker whose clock jumps a day ahead would make a day's events late. The first guard was the
lower of its clock and the brokers'. Seed 1986 of 4,000 broke it: a node trusts its own clock while that is within a second of the
brokers', and the job's lateness was 20 ms. Now it goes by the brokers' time less that second, and not before a commit has told it.

## Internal topics are not trimmed by us
Deleting what has been read looks safe and is not. A publisher that wakes after a long pause searches the topic to learn whether its
batch arrived; if the batch was trimmed and the broker has forgotten the producer, it would send it again. So internal topics
have the brokers' usual retention, and a stage that falls behind that is held with an error.
