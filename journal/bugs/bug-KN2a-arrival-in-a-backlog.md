# KN2a. A backlog does not show that an event's timestamp is too early

**Open.** After a crash, or deep in a backlog, a `join` goes by Kafka's timestamps, so an event that its sender stamped too early misses a change that came before it. `LogAppendTime` on both topics avoids that.

Found in an outside test of d85756c7, as part of [KN2](bug-KN2-old-stamps-in-a-backlog.md).

**Cause.** A job is down from 12:00 to 12:10. It finds an event stamped 12:04 and a change stamped 12:05. In one run the event was sent at 12:04, and in the other at 12:06. The logs are the same, and the right rows differ.

**What the job can see.** A new owner asks about a timestamp from before the end that its range's last commit had confirmed ([JX3](bug-JX3-a-new-owner-forgets-a-confirmed-end.md)). An idle range does not commit for that alone, and a job from a savepoint knows no such time.

**Test.** `JoinOrderTest.anEventWithAnOldStampSeesTheChangeBeforeItAfterACrash` is expected to fail.
