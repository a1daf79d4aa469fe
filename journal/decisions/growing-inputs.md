# A job follows its input to more partitions, and its keys stay where they are

## The problem
One `kafka-topics --alter --partitions` blocked a job. A trial from outside followed the advice in `status`, and needed stopped producers, a new topic, `copy-unread` and a new job. Other teams do not move their producers.

Producers learn a new number minutes apart. Meanwhile a key's records arrive in two partitions, so whoever owns the key must read both, or be sent what the other has.

## Options
Only the last was built. The costs of the others are counted from the code, not measured.

| option | what it costs | why not |
| --- | --- | --- |
| Wait for the last producer, and rewrite the state | a stop of five minutes, and then [13 s for each 488 MiB](changing-inputs.md#another-number-of-partitions) | the job is not live |
| Forward records to their owners through a topic | a second trip through Kafka for each forwarded event; a stage and a topic that appear at run time; each hold for order waits for another worker's commit | the owner still needs two sources, so this is the last option and more |
| Merge the partitions into one virtual log, by a topic of cuts | a write before each read; every offset that users see needs translating | one watermark over the merged log makes a backlog late |
| Move keys to their new partitions by post-copy | files, spans and timers that are filtered by partitioner; predecessors that overlap in their hashes | late producers still need the last option. It can be added on top, and is what would give each new partition its own worker |
| **A range reads every partition that can have its keys** | each record is fetched (first number) / gcd times; a confirmed end on an event's path | chosen: ownership, state and moves do not change at all |

## What we had wrong at first
- **One source for each partition is not enough.** With 40, 60 and 80 partitions, one key goes from partition a to b while another goes from b to a. Each partition's head then waits for the other's end. So a source is a partition and a generation.
- **A record's owner must not depend on when it is read.** A stray that fits a later number by luck would be rejected by one range and counted by another, or passed over by both. So each number counts from a logged offset on.
  That offset is for each key hash, since the ranges of one partition stop at different offsets, and a stage without event time has read past records of the new number by then.
- **Evidence of a missed number comes too late.** We meant to block at the first record that fits only a number in between. By then the same producer's next record may have been applied. So the job asks unless a worker was watching.
- **Five seconds was too long to count as watching.** A check on real processes paused the workers for two seconds while the topic went from 4 to 6 to 12. The job followed to 12, and rejected 33 sound events while it was healthy.
  A look now counts only if the last was on time, and the worker has not been paused since. Our first limit for that, 1.5 s, had a quiet job ask for no reason, since its looks are two seconds apart.
- **No reader can order a key that comes back.** Between two reads, a partition may get a key's first and third record and another partition its second, which looks the same as two old records and a new one. The model finds that at once without `askBeforeComeback`.
  So a second growth to no multiple needs the first to be over, or an operator's word.
- The ledger's simulation ends one run in twenty by growing the input and expecting a block. We overlooked that, and it failed until it was given `--ask-on-growth`.
- The first simulated runs hung in 33 of 60 seeds, since the leader sent no assignment when it had logged the starts.

## A number that may have been missed
A number can come and go between two looks, and its records then look like strays. After 40 to 60, a third of true strays fit some number in between.

| option | what becomes of a sound record | what becomes of a stray |
| --- | --- | --- |
| Reject until the keys fit one number beyond chance (`642e546a`) | [a dozen on each worker are rejected](../bugs/bug-GR1-sound-records-of-a-brief-number.md) | rejected at once |
| Look every few milliseconds; not built | the same, but more rarely, and every job pays for the looks all the time | rejected at once |
| Leave such records to a source of their own, which waits alone; not built | applied long after its key's later events | waits; the input is read again to reject it |
| **Block the range at the first, and ask** | waits, and then counts | waits once for each growth, unless that was announced |

The last won because it is the simplest that rejects nothing sound. Its price is real: an input that has strays all the time, as the benchmark's has, stops some ranges after a growth that nobody announced.

## Tables and joins
These blocked at first, since we expected them to need a design of their own. They needed four small changes, each of which makes something go by sources that went by the home partition:
a mark of progress, the end of a first load, the end of a load of versions, and the age by which a table judges a gap. Giving the model a mark showed [a wrong answer](../bugs/bug-GR3-stale-row-of-a-growing-table.md) in the code that blocked.
A table that is loading its older rows still cannot follow, since its offsets are then those of a file. Our first build left it blocked for good, because the leader did not tell workers when that load was over.

## Why keys are still not moved
Only a move of keys to their new partitions would fetch each record once, and give a new partition a worker that reads nothing else. More workers can share the load without it, since ranges are cut by key.
We went through the code for a move by post-copy, and did not model or build it. It needs all of these:

- A key's place in a range comes from another hash than its partition. So a new home takes a third of the keys of every block of two old homes. Files, spans, working sets and fetches from an old owner would all need a filter, where today they have two bounds.
- A key group's timers lie together under one made-up key. Those rows would have to be split and merged cell by cell.
- `Checkpoint.inherit` demands predecessors that tile a range, and the controller finds them by partition. Here two of them cover the same hashes, at different offsets.
- Producers with the old number still need several sources and their gates.

## Figures
These are from crowded cores. [A later page](cost-after-a-growth.md) has those from a quiet machine, and what was done about them.

The metering job went from 40 partitions to 60 under 4,000 readings a second for 20,000 meters, each of which makes a notice. Two Java producers shared the meters; one learnt the number within a second, and the other after nine.
Two workers, the controller, one broker and the load shared four cores of a busy machine. Latency is from a send to the notice. There was one run of each kind, and every notice came once.

| | p99 before, ms | worst second's p99 | p99 after 14 to 24 s | workers' cores before | after |
| --- | --- | --- | --- | --- | --- |
| 40 to 60 | 48 | 691 | 66 | 0.67 | 1.03 |
| no growth | 50 | 53 | 48 | 0.66 | 0.66 |

So the switch added about 640 ms for two seconds, which misses the aim of 500. The workers used 1.7 to 1.9 cores meanwhile. We take that for code that runs for the first time, but did not profile it. An earlier run, whose load generator
logged every request, had a worst second of 779 ms. `GrowingInputTest` holds the simulated switch, where code costs nothing, to half a second.

Afterwards an event cost half as much again. At this low rate the cost is mostly that of a round, and a range now has three queues.

Two changes have followed, and `tidewater bench more-partitions` now makes such a run, with every answer checked.

- The leader takes each of its two steps when the reports come, and not at its next tick. In two runs since, the ranges began again 0.3 to 0.5 s after the plan, and 0.4 to 0.5 s in the one before. The wait before the plan was not timed.
- A stage without event time asks about a further growth only after a read that has a record by an older number. That saves a request to each broker in each round of each worker. Its gain did not show with one broker.

Those runs shared four cores with the broker and the load, and an engine's thread got as little as a third of a core during the switch. So they bound the switch only from above.

| readings a second | changes | added to p99, ms | workers' time for an event, after / before |
| --- | --- | --- | --- |
| 20,000 | neither | 1,676 | 0.99, with the compiler still busy before |
| 4,000, under a profiler | the first | 843 | 1.28, likewise |
| 4,000 | both | 2,286 | 1.44 |

In the profile no part stood out. The gates and their questions, the sources' positions in each commit, and the passes over three times as many queues each took 2 to 6% of a worker's time.
To stop confirming ends once a growth is complete would save the first of those. We did not, since a producer that learns the number later would then lose its order without a sign.

An attempt to measure the switch on a quiet machine failed. At `84ca9830`, three runs and their controls (`--to 40`) went side by side, on 16 cores each:

    ./tidewater bench more-partitions --meters 20000 --history 24 --rate 4000 --no-relay --warm-up 40s --steady 15s

We had guessed 150 s for a run, and stopped each after 176 s. All six were then at the end of their backlog or in the final billing. So none gave its added p99, its CPU time or a verdict on its answers,
and the miss above stood. Allow four minutes. The last two runs, when stopped, also said that their `down` had failed, and gave no reason.

Only the last lines of progress were kept. They give the thousands of events a second over the last 20 s of the backlog, which are a hint and no result:

| round | after 40 to 60 | control | ratio |
| --- | ---: | ---: | ---: |
| 1 | 367 | 471 | 0.78 |
| 2 | 337 | 438 | 0.77 |
| 3 | 444 | 563 | 0.79 |

## `--ask-on-growth`
Once a job has followed its input, each range is at its own offset in each partition, and no savepoint of it can be regrouped on that topic. An operator who wants the keys moved, say before 40 becomes 41, must be able to keep the job from following.
