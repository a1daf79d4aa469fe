# TZ6. A controller that starts writes no ticks until one leads

**Open.** A controller that starts records the order of the inputs only once some controller leads. If the worker is away too, an event from a clock that has just gone slow can miss a change.

Found in an outside test. With no leader for 12 s and a sender that was 3 s slow, 28 lookups missed a change. 9d552cb60 has no ticks at all.

**Cause.** A tick is dated by the progress clock, which a standby gets from the leader. Until there is one, `TickClock.read` is empty. That lasts two to three failure timeouts.

**What a fix needs.** Cuts need no clock. Such a controller could date its ticks by the brokers' time and the last tick's lead, once an append has told it that time.

**Test.** `JoinWindowsTest.aControllerThatHasJustStartedSeesRecordsArrive` is expected to fail.
