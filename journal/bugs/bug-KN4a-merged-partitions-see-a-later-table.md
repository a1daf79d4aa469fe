# KN4a. Behind a `keyBy`, a backlog can see a later broadcast table

**Fixed.** A record that has a later cut than its range waits until every sender has come as far. No sender's clock has a part in that outside a gap.

Found by reading the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). If a `keyBy` merged partitions before a broadcast lookup, an event in a backlog saw later changes, up to the latest.
An event also saw a later table if another sender's timestamps had lately been wrong, by as much as they were.

**Cause.** Partitions catch up at different speeds, so a key's events came out of order, and the key must not go back to an older table. To ask would stop a sound job ([BV8](bug-BV8-a-lookup-behind-a-key-by-stops.md)).
A backlog did not show which sender had stamped a record, so all got the allowance for the worst clock ([BV6](bug-BV6-a-wrong-clock-in-a-backlog.md)).

**Fix.** Cuts and turns; see [the decision](../decisions/cuts-and-turns-for-lookups.md). In a gap, the allowance for the worst clock remains.

**An attempt that failed.** It took only the allowance for another sender's clock: a key whose prompt events had all been sound got none. Such a key then saw the row of its time.
But a key does not name a sender. A slow sender that used it in the backlog missed an acknowledged change, which breaks PR86, so the attempt was undone.
`BroadcastClocksTest.aSlowSenderMissesNoChangeUnderAKeyThatOnlySoundOnesHadUsed` showed that.

**Test.** `BroadcastStagesTest.oneKeysEventsFromDifferentPartitionsEachSeeTheRowsOfTheirOwnTimes` and `BroadcastClocksTest.aSoundSendersKeyGetsNoAllowanceForAnotherSendersClock` failed before.
`BroadcastTurnsTest` checks every result through pauses, kills, moves and savepoints.
