# TY1. In a short backlog, a part of a clock's error was taken for the whole

**Fixed.** An event that is known to be stamped too early, and is read within 15 s, sees the table of its reading, unless a prompt record has measured its error.

Found on real processes by a tester of the fix of [TX6](bug-TX6-a-slow-sender-of-transactions.md), which caused it. No release had it. A sender that was 8 s slow began during a pause of 7 s. 182 of 2,081 results missed an acknowledged change, which breaks PR86.

**Cause.** The backlog's first record proved an error of at least 5 s. The allowance then took that for the most by which the next records were early.

**Fix.** A range keeps what prompt records have measured apart from what any record has shown, and its commits record both. Only the first shortens such a doubt.

**Not covered.** An event that is stamped after the last confirmed end still gets only the allowance for what is known ([BV6a](bug-BV6a-a-wrong-clock-that-nobody-saw.md)).

**Test.** `BroadcastClocksTest.aSlowSenderThatBeginsInAShortPauseMissesNoChange` failed before.

**Cost.** One number in each commit, so under 5 kB a round at 960 ranges.
