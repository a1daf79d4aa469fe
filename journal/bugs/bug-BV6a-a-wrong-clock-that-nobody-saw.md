# BV6a. A backlog believes a wrong clock that the job has not seen

**Open.** An event in a backlog can miss a broadcast change that was acknowledged before it was sent, if its sender's clock is slow, or the table's is fast, by under 0.8 s or only since the outage began. `order-join --by arrival` avoids that, and gives a backlog the latest rows.

Found with [BV6](bug-BV6-a-wrong-clock-in-a-backlog.md). It breaks PR86, and came with the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). A sender that was silent for ten minutes before the outage counts as unseen too.

**Cause.** Kafka keeps no order between topics, so a backlog has only its timestamps. In calm, a small error looks like a sender's ordinary delay.

**Left to try.** Adding 0.8 s to every lookup in a backlog would cover the small errors, but give sound jobs later rows. Only the latest table covers a clock that goes wrong in the outage.

**Test.** `BroadcastClocksTest.aSenderWhoseClockFallsBehindInTheOutageMissesNoChange` is expected to fail.
