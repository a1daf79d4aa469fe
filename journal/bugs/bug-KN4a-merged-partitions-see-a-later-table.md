# KN4a. Behind a `keyBy`, a short backlog can see a later broadcast table

**Open.** If a `keyBy` merges partitions before a broadcast lookup, an event in a backlog can see changes of up to 15 s after it, and the job does not ask. Do the lookup before the `keyBy` where that matters.

Found by reading the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md).

**Cause.** Partitions catch up at different speeds, so a key's events come out of order, and the key must not go back to an older table. To ask within 15 s would stop a sound job at every failover.

**What a fix needs.** The events must be put in order. Neither way has been built.
- The stage cannot simply wait for its slowest sender, whose records lie further on in the same partition. It must hold events in its state, as `join` does, and release them by their timestamps.
  That takes timers in every such stage, and rounds of marks: 307,200 records each at 320 workers and 960 partitions.
- The sources could each wait at a change until all have reached it. One failed partition would then stop the others, and a busy table would cost a round trip for each change, so the job might never catch up.

**Test.** `BroadcastStagesTest.soItDoesIfTheKeysEventsAreOnlySecondsApart` is expected to fail.
