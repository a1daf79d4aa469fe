# K10. One event from the future made its partition late for good

**Fixed**, as far as a reader can. Rank 1, wrong answer. No job begins on an input that takes records stamped in the future. One that the topic took before it had that limit moves the watermark by at most the job's step.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
After one event of the year 2100, all 220 events of 20 other keys went to the late topic, no window came, and the job was healthy.

## Cause
The watermark believed any timestamp unless the job said `aheadAtMost`, and nothing lowers a watermark.

## Fix
There are three guards, and `EventTime.allowingFutureTimes()` turns them all off.

**The log exposes most wrong times.** An event that is more than a minute ahead of its Kafka record's timestamp moves no watermark. It is still processed. Making
`aheadAtMost` the default would have sent every event of a job that goes by deadlines to the dead letters. As it is, that job loses nothing: its timers wait, and after
ten such events in a row `status` says why. Only a job with state that expires in event time rejects the event, since that call would find its key's state gone.

**If the Kafka timestamp is wrong too, only a clock can tell.** That is always so with `EventTime.ofRecords`. Ranges read at different times, so a clock must not decide
the watermark. `FutureRecords` therefore stops the partition before a record that is over two minutes ahead of both the worker's clock and the brokers', and `status` gives
the `skip-record` command. The owner goes on waiting when the record's time has come, since the events behind it would still be late.

So do later owners. The range commits the record's offset and time, and its checkpoint keeps them through splits, joins, resets, savepoints and exports, until its offset has passed the record.
Both must match, so another record that takes the offset after a reset is not held. Checkpoints and the journal's sections each have one more field, which an older build skips.

So do the partition's other ranges. The leader passes on what the workers' checkpoints hold, in its answers to heartbeats, so a range that is far behind waits there too. Those answers have one more field.

**In a backlog, only the broker could have told.** It alone sees when a record arrives. So an input with event time that Tidewater creates gets `message.timestamp.after.max.ms=120000`, and a new job refuses to start
on one that has neither such a limit nor `LogAppendTime` (`StampLimits`). The sender of such a record then gets an error, and nothing was acknowledged. That costs a new job on an existing topic one change of its settings.
A job that exists goes on, and `status` reports a problem until the topic has the limit. The leader looks every ten seconds, so it also sees a topic that is changed or created again.
The job does not set the limit itself, since that would make other people's senders fail. One that may not read the topic's settings goes on, and `status` reports that as a problem.

A clock before the year 2000 is taken for a test's, and judges nothing. The test kit's starts at 0.

It costs a changed default, and availability: a sender whose records are stamped in the future stops its partition until each is skipped. `LogAppendTime` on the input prevents that.
A restart no longer ends the wait. So the wait becomes final only if the record is still ahead two commits later, since after a pause both clocks can be behind until a commit tells the brokers' time
(`aSoundRecordThatIsReadWhileBothClocksAreBehindIsNotHeldForGood`).

It does not cover a time within the limit, which `aheadAtMost` can narrow, or a record with a wrong Kafka timestamp that got into the topic all the same, and that its range first reads when that time is near or past.
That includes a range whose owner died before it could commit the wait, and a job that goes on in another topic.
None of these can put the watermark more than two minutes in the future. A watermark that an earlier build put there stays there.

## Test
`WrongTimesTest.anEventFromTheFutureMakesNoOtherLateAndCountsWhenItsTimeComes`, `anEventFromTheFutureExpiresNoState` and `aJobWhoseTimesAllLieAheadIsToldWhyItsWindowsStayOpen`, and
`TimeUnderFaultsTest.aRecordWhoseKafkaTimestampIsFromTheFutureTooWaitsForAnOperator`. `ChangingInputIT.aNewJobsInputTakesNoRecordThatIsStampedInTheFuture` has the limit on the topic. All fail without the fix. On real processes the first reproduction now has no late event and all 200 windows.

## Attacked
Events up to an hour ahead were sent among crashes, moves and clocks that were up to two hours wrong. No sound event was late or held (`TimeUnderFaultsTest.amongCrashesMovesAndWrongClocksNoSoundEventIsLateOrHeld`).

The wait before a record with a wrong Kafka timestamp did not outlast its owner at first. After a move or a restart, once that time was under two minutes away, the record was believed, although `status` had named it.
Checkpoints now keep it. `aRecordFromTheFutureMakesNoEventLateThoughItIsReadOnlyWhenItsTimeHasCome`, `theWaitBeforeARecordFromTheFutureOutlastsMovesUntilItIsSkippedOrAllowed` and
`theWaitBeforeARecordFromTheFutureGoesOnInAJobFromASavepoint` fail without that.

A job that was running heard nothing when its input lost the limit, and a restored one had only a line in a log. The end of `ChangingInputIT.aNewJobsInputTakesNoRecordThatIsStampedInTheFuture` now checks `status`.
A range that was far behind believed a record that its neighbour was holding. `aRangeThatIsFarBehindItsNeighbourWaitsBeforeTheRecordFromTheFutureThatThatHasSeen` fails without the fix.
A job that might not read its input's settings said nothing at all. `ShortExpiryIT.anInputWhoseSettingsTheJobMayNotReadMayTakeRecordsFromTheFuture` fails without the fix.
A neighbour lets the record go once it is skipped, and holds no other at its offset in a new topic, also after a change of leader and a rescale (`noRangeHoldsTheOffsetOfARecordFromTheFutureOnceThatIsSkippedOrItsTopicIsGone`).
On `2aaed424` the first reproduction again had no late event and all 200 windows.
A job that was recovered with `--recover-job` had an empty control log, so by reading it passed for a new one and was refused. It now counts as a job with a past; no test has that case.
The metering job and the starter have no event time, and the shop job and NEXMark allow future times, so the refusal meets none of them.

## Why a reader cannot mend a backlog
Take two runs of a job that allows two seconds of lateness. In both, no worker runs from 12:00 to 12:05.

| | first run | second run |
| --- | --- | --- |
| offset 0, with time and Kafka timestamp 12:03 | sent at 12:00, by a clock that is ahead | sent at 12:03, by a clock that is right |
| offset 1, with time and Kafka timestamp 12:00 | sent at 12:00 | made at 12:00, and delivered after 12:03 |
| the right answer for offset 1 | it counts | it is late |

With `CreateTime`, a record does not say when it arrived. At 12:05 the two logs are the same byte for byte, and so are the clocks, so any rule does the same in both. To count offset 1 breaks the bound on lateness
in the second run. To wait for an operator stops a sound job at every such late event, and needs a look at records that may not have been written yet. Only a witness of the arrival can tell them apart, and the broker is one.
A rule that believes a leap only once later records have confirmed it would follow from the log alone. But it would keep every window of a sparse topic open for one more record, and a wrong clock that sends two records would pass it.

To refuse or stop a job whose input lacks the limit would not help. The topic takes such records all the same, and a job that does not run makes a backlog of them, where one that runs would have held them.

What is proved is that no reader can tell, if no range read the record while it was still ahead and lived to commit that. A range that hears of it only after it has read the record, because it or the witness was cut off from the leader, is in the same position, since it may not wait for its neighbours (PR58).

`anEventThatIsDeliveredLongAfterASoundOneIsLateInABacklogOnceThatIsBelieved` is the second run. Without a limit on the step, [both stop and ask](bug-KN5-one-wrong-time.md).

## Restored jobs, and the step
A job from a savepoint was let through without the broker's limit, although it has the longest backlog to read. It is refused like a new one (`ChangingInputIT.afterGrowthNothingWrongComesOutAndANewJobGoesOnWithTheState`).
The limit does nothing about what the topic holds already. For that there is [the limit on a step](bug-A2-rejected-record-moves-watermark.md#a-limit-on-the-step), with which `aRecordFromTheFutureMakesNoEventLateInABacklog` passes.

A partition's first record had no watermark to step from, and set it freely. It now only proposes one, which the second record settles if the two are at most a step apart, and otherwise the third
(`norDoesItStopAJobThatLimitsTheStep`). The proposal is stored as a watermark below every real time, so no checkpoint, savepoint or export needed a new field.
The first attempt always stepped from the earlier of the first two records. A review found that a second record of 1970 would then hold the watermark back for good
(`anAncientRecordAmongAPartitionsFirstDoesNotKeepItsWatermarkBehind`).
