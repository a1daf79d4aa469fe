# TZ21. A new owner took a tick that was yet to come for a gap

**Fixed.** If no tick has a record that the range has only just read, it looks again until one can have been written.

Found by the twins, in seed 111 of `ALARMS_BEFORE_A_LOOKUP`, with no fault. Just after a growth, an event of a sender whose clock was 0.4 s slow missed an acknowledged change of a broadcast table. That broke PR86.

**Cause.** Controllers do not write quiet ends again. They write the last tick that lacks a record only with the first that has it, up to 100 ms after the record came.
A range that had confirmed no end of its own yet could read the record sooner. It then found only an old tick, took the time since for a gap, and went by the timestamp.

**Cost.** Such a record waits for the next tick. In a real gap, the first record waits 0.4 s.

**Test.** `LookupsAfterAGrowthTest.aSlowSendersFirstEventAfterAGrowthMissesNoChange` failed in three of its four cases. It has a planted bug.
