# Leads that nobody has settled

Testers who had written none of the code suspected these, mostly by reading it. None has been shown on a running job, so none is among [the known issues](../../README.md#known-issues), and none has a test.
Nearly every part that such testers looked at had bugs that the project's own checks had missed, and so had many of the fixes. Expect more where they did not look.

**Tables and time**
- While a checkpoint stops before a record whose turn is unknown, its time for unread input still goes by the range's position. For other ranges' records that are read again, it can be too late by the length of that wait.
- A kill between a new table's first commit and the restatement of its time may block a sound load.

**Remedies and upgrades**
- If a journal loses its fence, the leader dies and the fenced worker commits on, an output may refuse that worker until its broker restarts.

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
- If nodes' clocks jump, a plain `join` can ask for `order-join` although its senders' clocks are right. It gave no wrong row. `simulate --job TWINS` showed that with `--trait LOOKUP_BEHIND_A_JOIN_THAT_STARTS_LATE --seed 6` and `--trait JOIN_WITH_HELD_CHANGES --seed 223`. Both pass on the engine of 952ee5601 with the same disturbances, but its random draws differ, so that proves no regression. Each blocked event was sent during a backlog that followed a jump. The cause was not found. `RowChoice.cameEarlier` is a suspect, since it compares stamps in a gap with the time of day; so is the standby's clock in `TickClock.recall`, which is newer.
- On 76e1dc936, `simulate --job LEDGER --seed 1899` fails P5 with `input-misplaced`, as in [BX3](bug-BX3-progress-checker-misjudges.md). The job has three keys, and w4's half of p0 gets little but strays, which are 0.6% of the topic. `PlacementWatch` takes the share of one worker's records, and holds its report for ten minutes. It could count a slice as having at least its width's share of the partition. The seed draws differently since, and passes.
- Just after `resume-output`, the status can say for a moment that the partition has acknowledged nothing for over 15 s, since the time in doubt counts as a stall. `simulate --job OUTPUTS --seed 269 --trace` shows it on 76e1dc936.
