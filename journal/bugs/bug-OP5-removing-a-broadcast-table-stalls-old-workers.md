# OP5. A rolling upgrade that removed a broadcast table stalled the old workers

**Fixed.** It was found in an outside test of 47b3386f1. One of two workers got code without the table. Then 4,464 of 22,200 results waited for over 20 s, until the other worker was replaced too. None was lost.

**Cause.** A range behind a `keyBy` holds records until every sender has come as far. Each worker decided by its own code whether to say how far it had come, and the new code had no reason to.

**Fix.** A worker goes by the control log, which says whether a stage takes turns. If its own code has no lookup behind that stage, its ranges give no turns, so it answers each wish for progress with the time of that wish. The marks are those that 47b3386f1 reads.

**Cost.** During such an upgrade a record can wait for the next wish, which takes up to a second. The log keeps that flag after the table is gone. So a job that still has a join sends one more round of marks for each wish.

**Test.** `HalfUpgradedLookupTest.aWorkerThatStillHasTheTableDoesNotWaitForOneThatHasNot`, at levels 3 and 4.
