# KN2a. A backlog does not show that an event's timestamp is too early

**Fixed.** After a crash, or deep in a backlog, a `join` went by Kafka's timestamps, so an event that its sender had stamped too early missed a change that came before it.

Found in an outside test of d85756c7, as part of [KN2](bug-KN2-old-stamps-in-a-backlog.md).

**Cause.** A worker is down from 12:00 to 12:10. It finds an event stamped 12:04 and a change stamped 12:05. In one run the event was sent at 12:04, and in the other at 12:06. The two topics are the same, and the right rows differ.

**Fix.** Controllers [record the ends of the inputs](../decisions/recording-the-order-of-inputs.md), so the two runs now differ in a third topic. The join gives a backlog the windows that it would have seen in calm. This needs feature level 3.

**What remains.** If no controller ran either, nothing tells the two runs apart, and timestamps decide. [The guarantees](../../docs/guarantees.md#the-order-of-two-topics) state that.

**Tests.** `JoinOrderTest.anEventWithAnOldStampSeesTheChangeBeforeItAfterACrash`, `JoinWindowsTest`, `JoinAfterACrashIT`, and the twins' trait `JOIN_WITH_WRONG_CLOCKS`.
