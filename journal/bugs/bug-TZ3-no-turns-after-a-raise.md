# TZ3. After a raise to level 3, running workers took no turns

**Fixed.** Lookups behind a `keyBy` still saw later tables in a backlog, until something else gave each worker a new assignment. It is in no release.

Found in an outside test. After two pauses of 6 s, 512 of about 1,100 lookups saw a change from up to 5.5 s later.

**Cause.** The raise sends every worker an assignment. The leader logs only afterwards that a stage takes turns, and that change was not among those which it tells the workers of.

**Fix.** It now is.

**Test.** `BroadcastStagesTest.aRunningWorkerTakesTurnsOnceTheLevelHasRisen`.
