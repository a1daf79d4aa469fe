# K10. One event from the future made its partition late for good

**Open.** Rank 1, wrong answer. A record whose Kafka timestamp is from the future is believed if a worker first reads it when that time is near, as after a restart or in a backlog, and the events that were sent in between are then late. Set `message.timestamp.type=LogAppendTime` on inputs whose senders' clocks may be wrong.

## How it showed
After one event of the year 2100, all 220 events of 20 other keys went to the late topic, no window came, and the job was healthy.

## Cause
The watermark believed any timestamp unless the job said `aheadAtMost`, and nothing lowers a watermark.

## Fix
There are two guards, and `EventTime.allowingFutureTimes()` turns both off.

**The log exposes most wrong times.** An event that is more than a minute ahead of its Kafka record's timestamp moves no watermark. It is still processed. Making
`aheadAtMost` the default would have sent every event of a job that goes by deadlines to the dead letters. As it is, that job loses nothing: its timers wait, and after
ten such events in a row `status` says why. Only a job with state that expires in event time rejects the event, since that call would find its key's state gone.

**If the Kafka timestamp is wrong too, only a clock can tell.** That is always so with `EventTime.ofRecords`. Ranges read at different times, so a clock must not decide
the watermark. `FutureRecords` therefore stops the partition before a record that is over two minutes ahead of both the worker's clock and the brokers', and `status` gives
the `skip-record` command. The owner goes on waiting when the record's time has come, since the events behind it would still be late.

A clock before the year 2000 is taken for a test's, and judges nothing. The test kit's starts at 0.

It costs a changed default, and availability: a sender whose records are stamped in the future stops its partition until each is skipped. `LogAppendTime` on the input prevents that.

It does not cover a time within the limit, which `aheadAtMost` can narrow, or a record with a wrong Kafka timestamp that its owner first reads when that time is near or past.
Neither can put the watermark more than two minutes in the future. A watermark that an earlier build put there stays there.

## Test
`WrongTimesTest.anEventFromTheFutureMakesNoOtherLateAndCountsWhenItsTimeComes`, `anEventFromTheFutureExpiresNoState` and `aJobWhoseTimesAllLieAheadIsToldWhyItsWindowsStayOpen`, and
`TimeUnderFaultsTest.aRecordWhoseKafkaTimestampIsFromTheFutureTooWaitsForAnOperator`. All fail without the fix. On real processes the first reproduction now has no late event and all 200 windows.

## Attacked
Events up to an hour ahead were sent among crashes, moves and clocks that were up to two hours wrong. No sound event was late or held (`TimeUnderFaultsTest.amongCrashesMovesAndWrongClocksNoSoundEventIsLateOrHeld`).

The wait before a record with a wrong Kafka timestamp does not outlast its owner. If the range moves or its worker restarts once that time is under two minutes away, the record is believed, although `status` had named it.
`aRecordFromTheFutureMakesNoEventLateThoughItIsReadOnlyWhenItsTimeHasCome` shows that, and is expected to fail. Commit `8fe13b7` keeps the held offset in the checkpoint, which mends the restart and the move. It passed its own tests, but is not part of this build, since it has yet to be attacked and to pass the full tests.
It would not mend a backlog, where such a record looks just like a sound one that old events follow.
