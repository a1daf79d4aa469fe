# TZ4. After a raise to level 3, ranges that cut key groups took no turns

**Fixed.** With three workers on two partitions, about 120 of 400 lookups in each pause saw a later table. It is in no release.

Found in an outside test, beside [TZ3](bug-TZ3-no-turns-after-a-raise.md).

**Cause.** Turns need timers, and so ranges that are cut between key groups. A leader looked for other ranges only until it first found none, which was before the stage took turns.

**Fix.** It looks again whenever the job's layout has changed.

**Test.** `BroadcastStagesTest.andItsRangesAreCutAgainBetweenKeyGroups`.
