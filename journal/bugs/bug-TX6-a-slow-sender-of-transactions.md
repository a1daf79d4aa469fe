# TX6. A slow clock was never learnt from a sender of transactions

**Fixed.** A range also learns a clock's error from a record that it reads up to 15 s after its arrival.

Found on real processes by a tester. No release had it. A sender was 5 s slow, and committed 0.6 s after its last record. After a pause, 219 of 2,085 results missed an acknowledged broadcast change, which breaks PR86.

**Cause.** Only prompt records counted, and one that waits for its commit is never prompt.

**Fix.** Such a record shows an error of at least the time from its timestamp to the last end that was confirmed without it.

**Test.** `BroadcastClocksTest.aSlowSenderIsNoticedThoughItsRecordsAreNeverReadPromptly` failed before.

**Cost.** No field or request at any size. One such record that its sender held up gives a backlog later rows for ten minutes, as a prompt one does ([BV6](bug-BV6-a-wrong-clock-in-a-backlog.md)).
