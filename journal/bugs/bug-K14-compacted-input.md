# K14. Compaction of an input dropped acknowledged events

**Fixed.** Rank 2, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
On real processes, the input was made compacted while the worker was down for half a minute. Of 420 events, 180 never had a result, and later counts were wrong. There was no warning.

## Cause
`Inputs` passed every gap in a user's topic, and a leader checks the settings of such a topic only once.

## Fix
A read now lists the offsets at which the log has nothing at all (`Records.flaws`). Aborted records and markers are not among them, so only compaction makes such a gap.
A range is blocked there, and `status` names the offsets. The topic's settings are not asked, since it may have been compacted for a minute and then set back.

Stages that say `acceptingCompaction()` read on, and so did all tables until [TK1](bug-TK1-compacted-table.md). So does any job below the *backlog end*, where the partition ended when the job was created. That is kept in `InputState`, so every owner agrees.
A stage that resumes from a savepoint has no backlog end, and a reset after a lost tail or to a new topic removes it.

**Cost.** `InputState` gained a field, which older builds skip, and `Stage` a component. A hand-written stage that reads a compacted topic on purpose must now say so.
A job is also blocked where the cleaner has removed only aborted records or markers, or where it resumes inside its first backlog, although nothing that it should count is lost.

**Not covered.** A record from before the job was created, which is compacted away while the job works through that backlog, looks like one that had gone before.
`savepoint copy-unread` had the same fault, which is [Q1](bug-Q1-copy-of-a-compacted-input.md).

## Test
`KafkaLossesTest.eventsThatAreCompactedAwayUnreadAreNotPassedInSilence` found a healthy job with 3 counts of 5 without the fix. `CompactedInputTest` has the backlog, the way out and a savepoint.
`OperatedLogContract` shows that real brokers list the same offsets as the simulated one. `ForeignInputsIT` now says that its compacted stage accepts compaction, and its stage with transactions does not.
The first reproduction, run again, stopped at 200 results with no wrong count, and the job was not healthy.

## Attacked
In the simulator the block held through restarts of every node, through a second compaction, and when records were removed between the creation of the job and its first plan. A `reset-input` that stopped short of the end of a gap left the range blocked on the rest.
