# TZ1. A forgotten leap of the clock makes a sound timestamp look early

**Fixed.** If a node's clock had jumped ahead and all nodes then restarted, a `join` could take a sound event for one that was stamped too early. It asked needlessly, or by `arrival` gave a later row.

Found by the simulator: `GROWING_JOINS` seed 22 on 87d530e6c, and `STOPPED_JOINS` seed 38 on 96b8e4ad7.

**Cause.** An event on its way to a join carries a reading of the progress clock. The join turned that into a time of day by the clock's present lead. After a restart that had forgotten some of a leap, the result was too late by that much.

**Fix.** The range that reads a record now says whether its timestamp is early, while it still has the clock of that reading, and the join must agree. A new leader also takes the clock's lead from the last tick, so a leap is seldom forgotten. Both need feature level 3.

**What remains.** A worker whose time of day is 0.4 to 1 s ahead passes for sound, and may still take a timestamp in a gap for an early one.

**Tests.** `RowChoiceTest.aStampIsNotEarlyIfItsReaderFoundItSoundByAClockThatHasBeenForgotten` and `JoinWindowsTest.controllersThatStartAgainGoOnFromALeapOfTheClock`.
