# Y30. After a hang, the ranges of a partition differed on which events were late

**Fixed.** Rank 2, wrong answer.

## How it showed
Who found it is not recorded.
In the simulator two workers shared a partition, and the function hung on one record before it used its context. The other range passed the record without its time, and counted its 4 older events.
After an upgrade, a `retry-record` or a start from a savepoint, the record's own range read its time, and found its 16 events of the same age late. The job was healthy. PR32 forbids that.

## Cause
A record gave no time only while its hung call stood, and only to workers of the build that had hung. Some ranges had passed it by then, and others had not.

## Fix
A record that has hung or exhausted the heap as its time was read now gives no time to any range, for good. It is still processed, with its own event time, once it is let through.
A retry leaves a **lifted** hung call, which blocks nothing. Workers of other builds are sent one, and a savepoint lists such records for a job that resumes the same topic.
To hold every range before the record, as for [Y21](bug-Y21-kills-decide-the-watermark.md), would have let one record stop a whole partition until an operator came, which PR58 forbids.

Windows that this record would have closed wait for the next record, or for idleness. A hung call, the record that clears one, and a savepoint's manifest each have a new field, which may be absent.

### A hang that only some workers meet
That first fix left out a hang that is a matter of chance, or of one build. A range that had read the time before the hang was logged had used it, and the others passed the record without it.

The hang no longer decides anything. It opens an **inquiry** (`Inquiries`): every range that has not read past the record waits before it, and says so in its heartbeats.

- If all the partition's ranges say so, the leader logs that the record gives no time. They go on once the store's copy of the control state has that too, so `--recover-job` cannot undo it.
- Otherwise a range may have gone by the time, and the others must read it too. They wait until `retry-record` or an upgrade, and `status` says why.

A record whose time is only paused, after kills, had the same fault if an operator skipped it. That skip now goes through an inquiry too.
A range cannot simply take the time from one that has read it. That one has gone on for `call-timeout`, keeps no time of a single record, and may have moved.

It costs availability. After a hang that all workers meet, the partition's other ranges go on a few seconds later than before, and not while the store is down or a move or a savepoint is under way.
After one that only some meet, every range of the partition that had not read the record is blocked, and not only the one whose call hung. PR58 promises less, and [Y20](bug-Y20-a-hang-restarts-every-worker-of-a-partition.md) lists that.
A hung call has two more fields and a report has one. A worker of an earlier build skips them and passes the record as it used to, so the fix holds only once all nodes have it.

`skip-record --force` still takes the time from the ranges that have yet to read it. The command says that they may then differ, before it is confirmed.

## Test
`DeadlyDryCallsTest.rangesAgreeOnWhatIsLateAfterARetry`, `rangesAgreeOnWhatIsLateAfterAnUpgrade` and `rangesAgreeOnWhatIsLateInAJobThatStartsFromASavepoint` each have 16 of 20 events late without the fix, and none with it.
`aRetriedCallThatHangsAgainBlocksItsRangeAgain` checks that a lifted call hides no later hang.

`rangesAgreeOnWhatIsLateIfOnlyOneWorkerHangs`, `aRangeWaitsBeforeATimeThatAnotherHasGoneByUntilAnUpgrade`, `soDoesOneThatIsJoinedWithThatOtherUnderANewLeader`,
`rangesAgreeOnWhatIsLateIfAPausedRecordIsSkippedThatOneHasPassed` and `noRangePassesARecordWithoutItsTimeWhileTheLossOfTheControlLogWouldUndoThat` fail without the inquiry.

A controller's crash cannot part a restored job from its savepoint's list of such records. They are decided in one turn of the loop, and so are one record of the control log.
`rangesAgreeOnWhatIsLateInAJobThatStartsFromASavepoint` checks that. The limit on hung calls could drop such a record, which is [Y40](bug-Y40-too-many-hangs-change-what-is-late.md).

## Attacked
A new tester, on real processes, had all workers hang and had one hang, also during a rescale, a savepoint and the death of the leader. The ranges agreed each time. A range that waits for the decision also says, wrongly, that it waits for Kafka to answer a read. A store that is down was not tried.
