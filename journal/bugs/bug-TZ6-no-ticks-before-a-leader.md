# TZ6. A controller that starts writes no ticks until one leads

**Fixed.** A controller that started recorded the order of the inputs only once some controller led. If the worker was away too, an event from a clock that had just gone slow could miss a change.

Found in an outside test. With no leader for 12 s and a sender that was 3 s slow, 28 lookups missed a change. 9d552cb60 has no ticks at all.

**Cause.** A tick is dated by the progress clock, which a standby got only from the leader. For the same reason a standby stopped ticking five failure timeouts after its last answer, though nobody may lead by then.

**Fix.** A controller with no answer appends the last tick again, and sets its clock to the broker's stamp plus that tick's lead. No answer expires any more. A tick that has missed a leap is still true, since readers allow for the difference between its lead and theirs.

| option | why not |
| --- | --- |
| Go by `Log.nowMillis` | It is the machine's own time if that is within a second of the brokers'. A tick would be misdated by as much, and its lead would not show that. |
| Ask the time with a record that is no tick | It would hide the last tick's lead from a second controller. A page of such records would lead a search astray. |

**What remains.** If the controller that comes to lead has a time of day far ahead, the job's clock leaps then. As after any leap, a `join` goes by timestamps for what earlier ticks dated.

**Tests.** `JoinWindowsTest.aControllerThatHasJustStartedSeesRecordsArrive`, `TicksTest.aControllerThatHasHeardNoLeaderDatesItsTicksByTheBrokers` and `soTheyDoWhileNobodyCanTakeItsPlace`. The twins no longer excuse the time before a leader.
