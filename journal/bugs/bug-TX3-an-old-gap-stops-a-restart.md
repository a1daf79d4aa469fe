# TX3. Once a broadcast table had been compacted, a short restart stopped the job

**Fixed.** A gap from before a backlog raises no question, also for a range that was idle, or whose events are out of order.

Found on real processes by a tester, and in the simulator from a lead. No release had it. Kafka had removed one old record, and the worker was down for 8 s. A lookup of a key that was added later stopped with `join-order`.

**Cause.** A worker that finds gaps checks the table against a count of rows that the range has recorded. That count must lie after the last gap and before the event, and there was only one.
In an idle range behind a `keyBy` it stayed before the gap. In a backlog each commit moved it on, past the next event with an older timestamp.

**Fix.** A range also records the counts at up to four ends of the table, whether or not it has events: the present one, the one that its owner inherited, and one every five minutes.
A worker remembers the lowest offset at which any count has held, and has every version from there on.

**Wrong guesses.** With only the present end, a new owner replaced it before the backlog had reached its stage. Renewing it every five minutes left it behind a recent compaction.
The topic's `min.compaction.lag.ms` is no proof, since it may have been raised after the compaction.

**Not covered.** A new job has recorded no count. It still asks if it starts behind on a compacted table, and looks up a key whose first record is later than the event.
No right answer can be known there, since the log does not say whose record a gap held.

**Test.** `BroadcastStagesTest.whatWasCompactedWhileALaterStageWasIdleIsNoQuestion` and `BroadcastBacklogTest.anOldGapIsNoQuestionForAnEventThatFollowsTheCommitOfALaterOne` failed before.

**Cost.** Up to 50 bytes for each partition of a table in each commit, so 48 kB a round for each at 960 ranges. An idle range behind a `keyBy` now commits every 5 s while its table changes, as one that reads an input does.
