# TW2. A window's correction overtook its closing result

**Fixed.** At feature level 2, `erasedBy` and `joinAsOf` pass on a window's corrections after its closing result.

Found by a test for [ER1](bug-ER1-erasure-without-a-sound-mark.md).

**How it showed.** Behind `erasedBy`, the output had `CORRECTION a1a2` and then `CLOSED a1`. So the window's last result lacked a record.

**Cause.** A correction has its record's timestamp, and the closing result the window's last millisecond. A later operator that was behind both sorted them by time.

**Fix.** A correction carries [a turn](../decisions/late-records-take-turns.md) that is never before the window's end.

**Test.** `LateTurnsTest.anErasureDropsTheLateResultsOfAWindowWhicheverTopicIsAhead`.

**Cost.** 24 bytes for each correction between stages.
