# BV6a. A backlog believes a wrong clock that the job has not seen

**Fixed.** A lookup sees the table at the end of its event's window, which no sender's clock has a part in. Timestamps decide only in a gap.

Found with [BV6](bug-BV6-a-wrong-clock-in-a-backlog.md). An event in a backlog missed a broadcast change that had been acknowledged before it was sent, if its sender's clock had fallen behind in the outage, or the table's had run ahead.
That broke PR86, and came with the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md).

**Cause.** Kafka keeps no order between topics, so a backlog had only its timestamps.

**Fix.** The controllers record the ends of the inputs and of the tables while the workers are away. See [the decision](../decisions/cuts-and-turns-for-lookups.md).

**What remains.** In a gap no node ran, and two runs cannot be told apart. A job is down from 12:00:00 to 12:01:00. It finds an event stamped 12:00:30 and a change stamped 12:00:31.
In one run both were sent then, and the event needs the old row. In the other the event's sender had just fallen 3 s behind, and the event needs the new row. The job believes the timestamps.

**What would not help.** Adding 0.8 s to every lookup in a gap would cover small errors, but give sound jobs later rows. Only the latest table covers a clock that goes wrong in the gap.

**Test.** `BroadcastClocksTest.aSenderWhoseClockFallsBehindInTheOutageMissesNoChange` failed before.
