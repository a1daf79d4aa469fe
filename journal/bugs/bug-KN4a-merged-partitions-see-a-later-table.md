# KN4a. Behind a `keyBy`, a backlog can see a later broadcast table

**Open.** If a `keyBy` merges partitions before a broadcast lookup, an event in a backlog can see later changes, up to the latest, so do the lookup before the `keyBy` where that matters. An event in a backlog also sees a later table if another sender's timestamps have lately been wrong, by as much as they were.

Found by reading the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md).

**Cause.** Partitions catch up at different speeds, so a key's events come out of order, and the key must not go back to an older table. To ask would stop a sound job ([BV8](bug-BV8-a-lookup-behind-a-key-by-stops.md)).
A backlog does not show which sender stamped a record, so all get the allowance for the worst clock ([BV6](bug-BV6-a-wrong-clock-in-a-backlog.md)).

**What a fix needs.** The events must be put in order. Neither way has been built.
- The stage cannot simply wait for its slowest sender, whose records lie further on in the same partition. It must hold events in its state, as `join` does, and release them by their timestamps.
  That takes timers in every such stage, and rounds of marks: 307,200 records each at 320 workers and 960 partitions.
- The sources could each wait at a change until all have reached it. One failed partition would then stop the others, and a busy table would cost a round trip for each change, so the job might never catch up.

**An attempt that failed.** It took only the allowance for another sender's clock: a key whose prompt events had all been sound got none. Such a key then saw the row of its time.
But a key does not name a sender. A slow sender that used it in the backlog missed an acknowledged change, which breaks PR86, so the attempt was undone.
`BroadcastClocksTest.aSlowSenderMissesNoChangeUnderAKeyThatOnlySoundOnesHadUsed` showed that.

**Test.** `BroadcastStagesTest.oneKeysEventsFromDifferentPartitionsEachSeeTheRowsOfTheirOwnTimes` is expected to fail. So is `BroadcastClocksTest.aSoundSendersKeyGetsNoAllowanceForAnotherSendersClock`.
