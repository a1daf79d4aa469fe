# BV2. A timer in processing time stops broadcast lookups after an outage

**Fixed.** A job goes on if an overdue timer has seen a later broadcast table than its key's backlog would.

Found on real processes by a tester of the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). No release had it. After an outage of 20 s, every range of a job with sound clocks stopped with `join-order`.

**Cause.** Overdue timers fire before the backlog. The key's older events could then not both have the rows of their time and not go back.

**Fix.** That of [BV8](bug-BV8-a-lookup-behind-a-key-by-stops.md).

**Test.** `BroadcastBacklogTest.anOverdueTimerDoesNotStopTheOlderEventsOfItsKey` failed before.

**Cost.** Those events see the timer's table ([KN4b](bug-KN4b-timer-in-a-backlog.md)).
