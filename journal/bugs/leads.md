# Leads that nobody has settled

Testers who had written none of the code suspected these, mostly by reading it. None has been shown on a running job, so none is among [the known issues](../../README.md#known-issues), and none has a test.
Nearly every part that such testers looked at had bugs that the project's own checks had missed, and so had many of the fixes. Expect more where they did not look.

**Tables and time**
- **A later row in a job that began below level 3.** `simulate --job TWINS --trait LOOKUP_OF_A_BUSY_TABLE --seed 14` fails on d566e0a1f, for the steps `JOIN, BROADCAST_LOOKUP`. An event that a join held with no turn is released after the raise, and finds a floor that is 7 s later than itself. That seems to be the range's `reachedMillis`, which held events raise too, and which becomes every key's floor.
- After a growth, a new range's keys take the floors of all their old partitions, since a slice does not say which one a key was in. A growth in a backlog may so give later rows to the keys of a partition that was behind.
- In a grown input, the records of one partition do not wait for another's overdue rise by idleness. A timer of that rise sees no less than its key's events.
- With 960 partitions on a worker whose processor is full, the input's stage fell behind the receivers of its marks. After a step's deadline a range may get only one call.
- While a checkpoint stops before a record whose turn is unknown, its time for unread input still goes by the range's position. For other ranges' records that are read again, it can be too late by the length of that wait.
- A kill between a new table's first commit and the restatement of its time may block a sound load.

**Remedies and upgrades**
- If a journal loses its fence, the leader dies and the fenced worker commits on, an output may refuse that worker until its broker restarts.

**Files**
- If the store has damaged a file, a move may land with that damage and then drop the old owner's good copy. [One run](../runs/shards-under-faults.md#a-move-can-drop-the-last-good-copy) blocked in that way.

**Not tried by those testers**
- A real schema registry, and several S3 endpoints.
- `resume-output --resend` and `--skip`, and `accept-store`.

**Seen in runs on separate machines**
- With eight S3 servers, the five workers of a restore all read from one or two of them at a time, and their copy took three times as long as with ten servers. It happened in both fleets of that size.
- After a restart of 330 workers, the first leading controller lost its place within 15 s.

## Since d85756c7
- A dry call takes a pending schema for acceptance if the function itself calls `decodeInput` on a registry's codec, which no page suggests. Only another range of a split partition could see that.
- [KN5's question](../../docs/time.md#one-wrong-time) may be asked of a sound, sparse backlog that has one straggler.
- Stalls that keep coming back start the wait for senders anew, and so can keep the windows of an idle input open.
- One of 180 seeds of `simulate --job PARTS` failed on `d85756c7`. We kept neither the seed nor the message.
- Timers of one instant whose keys share a long prefix [may still fill the heap](../decisions/large-keys.md).
- librdkafka keeps a record for 300 s, but a job counts one as held up by an outage only within three minutes, and may ask after that.
- Four runs with an outage of a broker had 1 to 11 events that saw a later broadcast row. The test's sender had probably been blocked after it noted the time.
- Under a read quota, a backlog of 60 kB records in six partitions caused 2.7 times its size in traffic, and 2.5 times before the fix of RC3. Records of 6 kB caused 1.1 times. Each ran once, with no wrong answer. `BrokerReads.add` takes the last read's fetch size, whatever this read may keep.
- A blocked range may keep both of a worker's loans for backlogs.
- A plain `join` with sound clocks and transactional senders stopped once with `join-order`, under moves and kills on an overloaded machine. The cause may be the fix of JX3, or a starved sender.
- After the fix of TY1 its script still had 22 of 2,708 events miss a change, against 0 and 8 on 304bd8cc0. They are probably BV6a's.
- After an upgrade from d85756c7 with a kill, 4,294 events of a backlog saw later broadcast rows. That was not traced.
- A deposed leader may still answer with an earlier plan if it never paused, or stays cut off from Kafka for over ten seconds.
- If a job that goes by the senders' bytes loses its control log, a controller without `--partitions` asks for a `-rekeyed` topic before it advises `--recover-job`.
- On 76e1dc936, `simulate --job LEDGER --seed 1899` fails P5 with `input-misplaced`, as in [BX3](bug-BX3-progress-checker-misjudges.md). The job has three keys, and w4's half of p0 gets little but strays, which are 0.6% of the topic. `PlacementWatch` takes the share of one worker's records, and holds its report for ten minutes. It could count a slice as having at least its width's share of the partition. The seed draws differently since, and passes.
- Just after `resume-output`, the status can say for a moment that the partition has acknowledged nothing for over 15 s, since the time in doubt counts as a stall. `simulate --job OUTPUTS --seed 269 --trace` shows it on 76e1dc936.
- At full size, a grow's plan gave ranges back to three workers that were leaving as slow, and a second plan took them away 94 ms later ([the run](../runs/where-the-time-goes.md#the-whole-fleet)).
- Five runs of `chaos --job shop` with 66 partitions or with shared logs caught up late or never, on a crowded machine, and so did a control on 47b3386f1. One had eight cores to itself, and no control. None gave a wrong answer. An outside test of smaller jobs found shared logs no slower.
- Six timers in processing time missed an acknowledged broadcast change, at level 2 or just after the raise, in an outside test of 47b3386f1. `BroadcastGate`'s grace of a second is a suspect.
- In a staged simulation of a lookup behind a `keyBy` on 95fc63ba5, an input that grew from 1 to 2 to 4 partitions during an outage gave no results in the 40 s after it. Nobody looked at the status. With a gap or a restart of all nodes on a grown input, 79 of 115 results differed from calm, which the rule for gaps may allow.
- Ranges that share a log seldom get a loan for a backlog, since `InputFetcher.refill` lends only to a log's one open range.
- Once a worker has given up on the ticks, `TickPages` probes only when a record needs them. So the first backlog after they are back counts as a gap, even 30 s later. A staged `join` showed such a window at 4d68e1e61, with sound timestamps and the right row.
- After a restart of everything, a leader whose own clock had jumped recalled the job's clock 530 ms behind, and a `join` asked needlessly ([JQ1](bug-JQ1-a-join-asks-after-clocks-have-jumped.md), `JOINS` seed 152 at 8317b5adb). `Ticker.latestTimeOfDay` is the suspect.
- **The twins never take a broadcast table offline.** 0040208bb does so in each backlog, and counts the stall as a gap. It is not in CI, since it draws more random numbers in every seed with a lookup. With its `Disturber` on the engine of 00536a7ce, `simulate --job TWINS --trait LOOKUP_BY_A_TIMER` fails seeds 52 and 78. Both were bugs of the product: 52 a hole in the fix of [TZ22](bug-TZ22-a-stalled-table-spoils-a-backlog.md), and 78 [TZ23](bug-TZ23-an-event-sees-a-watermark-before-its-timers.md). Both pass with the two fixes. We first suspected the growths and the checker's rules for such a gap, and both guesses were wrong. Each run lists `GROWTH` among its disturbances, but no topic grew. Two bugs in 100 seeds say that more seeds and the other traits are worth a search.
- After a restart at 4d68e1e61, the plan gave away the ranges of a worker that had been admitted 2 s before, and a second plan gave them back. The spare that had held them was later released while the job was a worker short ([the run](../runs/a-tenth-in-three-zones.md#the-restarts)).
- The heirs of a worker with imported state all copied from the same one of eight store servers, and then from the next, while events' reads queued there for up to 36 s ([the run](../runs/a-worker-with-50-gb.md#what-stands-in-the-way)).
- In 3 of 18 jobs of `bench moves`, the benchmark's relay showed waits of 0.8 s to minutes in every step, whatever the job's were ([the runs](../runs/figures-of-0.3.0.md#hard-moves)). It may lose probes or stop.
- **A possible wrong answer**, once in [an outside test of b666ecbda](../runs/outside-check-of-0.3.md). Two workers' clocks were 12 s behind, and all nodes were killed, which left a gap of 16 s. 18 of 5,952 events then saw a broadcast row from up to 1.6 s later, although their timestamps were right. Two further tries did not repeat it. `StampRule.timeInGap` is the suspect.
- In the same test, on an overloaded machine, ten lookups at level 3 saw a row from 0.46 to 0.56 s later where the ticks showed no gap. That was not traced.

## From the outside tests of 6e393418f and its fixes
- Two storms with 66 and 70 partitions had thousands of events that passed overdue timers, five that missed a change of a join's row, and 96 later broadcast rows. They fit SX2, RD2 and RD1, and were not traced.
- `WatermarkEmitter.send` pauses after every round in shared logs, so WD2 may begin sooner there. Each range of a shared log fetches a large record by itself.
- A mend that is retried after an upgrade which adds a field may get 409, since its fingerprint goes by encoded bytes.
- With dead letters, [TP4](bug-TP4-an-added-erasure-meets-old-tombstones.md) may drop erasures silently. [TP3](bug-TP3-an-outer-side-is-read-again.md) was not tried by way of an import.
- An ended job once kept the savepoint that it came from from being deleted.
- A busy job whose broker falls silent gets an error from `/v1/status` after about 5 s, also on 47b3386f1.
- One savepoint just after a kill outlasted a tester's limit of 15 s.
- `DeadLetterWriter.asSent` also decodes the letters of timers in a re-keyed stage, and accepts trailing bytes.
- In a range whose code has lost its broadcast table, the watermark may pass held records while their timers load. Holding a record of nearly 8 MB may exceed what a call may write.
- An Avro schema that is named in `registered` or `fingerprinted` counts as ignoring its extra fields in a key. `@JsonUnwrapped` may hide unread fields.
- If the clock steps back between two turns, an event may still pass a due timer. An `--until` before a partition's start may hold later stages' timers until the job ends.
- `tidewater dist --help` takes the option for a directory, and fails with a message of `rm`.
- By reading, an Avro enum's default could merge keys. `Until.isPassedAt` goes by the new code's lateness. A grown table's preload may pass the guard against compaction. A job with an end may read broadcast changes from after its creation.
- One autoscaler had not shrunk its job 45 s after its leader was killed.
- `wanted_machines` leaves out a released worker that waits for an audit of the store, so a scaler may stop it first.
- By reading, a slow sender's allowance in a gap goes by the table whose writer's clock is slowest. With several tables on its way, it may miss changes of one whose writer is a little fast ([TE5b](bug-TE5b-two-small-errors-add-up.md)).
- A topic that grew while it was empty, during a rescale, once stayed blocked for `follow-input` in `FirstStateTest`. It was not traced.
- A table's `to(output)` and `changes()` pass changes on in the order of reading, which may not be that of its row. `status` and `skip-record` name a re-keyed stage's blocked record by its place in the topic between the stages.
- By reading, a dry call that meets a dropped broadcast row lets its record's time count, and an import that re-keys gives all keys the highest floor. Lookups in a gap ask an operator once the table has changed in over a million distinct milliseconds.
- A `join` tells a stall of Kafka's followers from a distant broker by the times of its answers (`ConfirmedEnds`). Only a script on real processes shows that, and it may fail under load.
- By reading, a change of the graph can still give later broadcast rows if an input feeds the table of a `join`, and also leads to a lookup by another way. It must work on until the join has finished, so the common turn does not limit it ([HL1](bug-HL1-later-rows-after-a-change-of-the-graph.md)).
- Just as the controller came back after a full stop, one event behind a `keyBy` saw a broadcast row from 1.2 s later. That happened once on 00a6ff5ef and once after the fix of [TE5b](bug-TE5b-two-small-errors-add-up.md), on a busy machine, each time with a clock 300 ms off. It did not repeat, and was not traced.
- In an outside test of 7ed8bc4dd on overloaded cores, a job with slow calls had its input grown, was rescaled and lost a worker. In two of four runs it never caught up, and reported stalled reads.
- In the same test, an import that added a join gave its backlog the latest rows, 236 of 360, in one run.
- By reading, a function that catches `Throwable` around a read of state, and tries again without end, would loop. The engine unwinds a call by a throw, and now does so at most early misses too.
- `simulate --job TWINS --trait LOOKUP_BY_A_TIMER --seed 415` fails alike on 00a6ff5ef and after its fixes. At level 2, an event of the first backlog sees a broadcast row from 6.6 s later. Probably a window's timer saw the latest table, as it may at that level, and raised its key's floor, which `RowRules` does not allow for. It was not traced.
- With Parallel as its collector and a heap of 256 MB, 95% of a busy worker's collections are full ones, against 14% on 47b3386f1. The new limit on the young generation may be the cause.
