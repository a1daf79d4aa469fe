# Leads that nobody has settled

Testers who had written none of the code suspected these, mostly by reading it. None has been shown on a running job, so none is among [the known issues](../../README.md#known-issues), and none has a test.
Nearly every part that such testers looked at had bugs that the project's own checks had missed, and so had many of the fixes. Expect more where they did not look.

**Tables and time**
- A kill between a new table's first commit and the restatement of its time may block a sound load.
- The cleaners of a partition's replicas run at different times, which could defeat the test of a gap's age.

**Remedies and upgrades**
- A new build that replays an earlier one's control log may keep a snapshot to go back to whose runs have been collected.
- If a journal loses its fence, the leader dies and the fenced worker commits on, an output may refuse that worker until its broker restarts.

**Not tried by those testers**
- Protobuf, generated Avro classes, SASL, several S3 endpoints and sharded imports.
- `retry-record`, `resume-output`, `accept-loss` and `accept-store`.

**Seen in runs on separate machines**
- With eight S3 servers, the five workers of a restore all read from one or two of them at a time, and their copy took three times as long as with ten servers. It happened in both fleets of that size.
- After a restart of 330 workers, the first leading controller lost its place within 15 s.

## Since d85756c7
- A restore onto other partitions in mid-load drops the pending tombstones.
- A dry call takes a pending schema for acceptance.
- If a savepoint loses both its manifest and a shared file, copying it back does not unblock the job that runs from it.
- A change of meaning under the same codec still reaches the events that a kept operator holds.
- [KN5's question](../../docs/time.md#one-wrong-time) may be asked of a sound, sparse backlog that has one straggler.
- Just after `order-join` goes from arrival to stamps, an event may get a later row.
- Stalls that keep coming back start the wait for senders anew, and so can keep the windows of an idle input open.
- One of 180 seeds of `simulate --job PARTS` failed on `d85756c7`. We kept neither the seed nor the message.
- `GraphChangeTest.recordsOnTheirWayThroughADroppedStageArriveOnce` leaves it to chance whether records are on their way, and no longer fails if stages stop undrained. Eighteen other cases do. It should hold the records up itself.
- `LEDGER` seed 92052 of 3c65c5910 does not come to rest, since one worker reports `input-misplaced` for ten minutes. The workload's strays are probably over a third of that worker's input, which would make the report right and the checker wrong.
- Timers of one instant whose keys share a long prefix [may still fill the heap](../decisions/large-keys.md).
- The leader answers a question about a leap only if it runs, and has a report from the range that has gone by it. If that worker has just died, [TV3](bug-TV3-leap-asked-after-a-growth.md) may show with no growth.
- Seeds 176 and 241 of `CALM_COPIES` fail with no fault. Under a copy rate of a few kB/s, their moves land nothing for 30 s, though no event waits.
- `TWINS` seed 237 of 8dbcc66b4 fails, since [PB4's guard](bug-PB4-swapped-sides-of-one-topic.md) asks about a join whose sides are different stages.
- The leader takes one broker's word that an output has not grown, so a broker that is behind can hide a growth for as long as it is the one that is asked.
- A confirmed `skip-record` that had yet to take effect was once missing from a savepoint.
- `S3Store.writtenMillis` gives 0 for an answer without `Last-Modified`. That may explain one report that the store "has been exchanged for a copy", and one `NullPointerException` in `savepoint copy`.
- A controller that has gone after a change of the graph stays in `status` as "no answer", which may hold back the feature level.
- `Proposer.drain` plans over workers that have had SIGTERM.
- An exception in a remedy's assessment still ends the leader if it comes in a later answer from Kafka.
- A job that is created with a graph version still has [TW3](bug-TW3-lookups-before-the-first-worker.md). `Stages.newLookups` takes any version for a changed graph, whose new stages must not go by the job's creation.
