# Leads that nobody has settled

Testers who had written none of the code suspected these, mostly by reading it. None has been shown on a running job, so none is among [the known issues](../../README.md#known-issues), and none has a test.
Nearly every part that such testers looked at had bugs that the project's own checks had missed, and so had many of the fixes. Expect more where they did not look.

**Codecs**
- The keys of outputs and of undeclared maps are not checked for getters with no fixed order.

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
- A clock that is set back after a failed dial may stop `Connection.dialAndSend` from dialling again, since Kafka's backoff is given the wall clock.
- After a clock is set back, `SavepointScheduler.expire` may delete newer savepoints and keep older ones.
- A controller's clock that jumps past a schedule's entry may replace a size that was set by hand. A `rescale` to the present size does not count as setting it.
- `reset-input --to latest` still goes by the high watermark, as in [PC2](bug-PC2-latest-splits-a-transaction.md).
- A rejected Kafka login may count as "the topic is gone" in `JournalWatch`, `OutputMark` and `LostTails`.
- [TP2](bug-TP2-timers-left-in-a-join.md) may return if the timers are dropped in one change and the join comes in the next.
- `GraphDiff.staleRows` ignores a table's intermediate stage that is replaced.
- An export whose offsets are rewound by hand keeps its `begun` and `unread_since`. A restore onto other partitions in mid-load drops the pending tombstones.
- Deleting a savepoint deletes its note of `copy-unread`, which an import of it may still need.
- A broadcast table's index that forgets deleted keys also drops their `broadcast-row-lingers` warnings.
- A dry call takes a pending schema for acceptance.
- `Admissions.freeJournal` picks the lowest free partition even if that is offline.
- If a savepoint loses both its manifest and a shared file, copying it back does not unblock the job that runs from it.
- A lost note of a stop is not written again, and a flipped bit in the copy of the control log goes unnoticed.
- An export drops `timeless` records and schema verdicts.
- A change of meaning under the same codec still reaches the events that a kept operator holds.
- A registry that refuses the listing of versions five times, and then stops refusing, can move an output's keys.
- [KN5's question](../../docs/time.md#one-wrong-time) may be asked of a sound, sparse backlog that has one straggler.
- Just after `order-join` goes from arrival to stamps, an event may get a later row.
- Stalls that keep coming back start the wait for senders anew, and so can keep the windows of an idle input open.
- One of 180 seeds of `simulate --job PARTS` failed on `d85756c7`. We kept neither the seed nor the message.
- With `--keep-savepoints 3`, a controller whose clock went back an hour after savepoint 4 kept 2, 3, 4 and 8, and deleted the newer 5, 6 and 7. Seen once on real processes, with no control.
- After the controller's clock was a day ahead for 5 s, a job with a schedule went back from a confirmed 3 workers to 2. Seen once, likewise.
- A publish that times out is now `UNREPLICATED`, but `Routes` doubts a route only on `UNAVAILABLE`. A deposed broker may keep being asked.
- The limit on waiting moves also refuses `drain`.
- `certs` once made its directory with mode 0755.
- `GraphChangeTest.recordsOnTheirWayThroughADroppedStageArriveOnce` leaves it to chance whether records are on their way, and no longer fails if stages stop undrained. Eighteen other cases do. It should hold the records up itself.
