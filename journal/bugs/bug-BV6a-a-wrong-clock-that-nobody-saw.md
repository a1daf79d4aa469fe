# BV6a. A backlog believes a wrong clock that the job has not seen

**Open.** An event in a backlog can miss a broadcast change that was acknowledged before it was sent, if its sender's clock is slow, or the table's is fast, only since the outage began, or by under 0.8 s in a way that calm has not shown as steady. `order-join --by arrival` avoids that, and gives a backlog the latest rows.

Found with [BV6](bug-BV6-a-wrong-clock-in-a-backlog.md). It breaks PR86, and came with the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). A sender that was silent for ten minutes before the outage counts as unseen too.

**Cause.** Kafka keeps no order between topics, so a backlog has only its timestamps. In calm, a small error looks like a sender's ordinary delay, unless every event has it ([JX4](bug-JX4-a-small-steady-error-of-a-clock.md)).

**Two runs that cannot be told apart.** A job is down from 12:00:00 to 12:01:00. It finds an event stamped 12:00:30 and a change stamped 12:00:31.
In one run both were sent then, and the event needs the old row. In the other the event's sender was 3 s slow, and the event needs the new row. All that the job has seen is the same in both:

| the job saw in calm | in the first run | in the second |
| --- | --- | --- |
| only sound timestamps | the clock stayed sound | it fell behind at 12:00:10 |
| an early timestamp at 11:45, and sound ones since | that clock was mended | its sender was silent, and others sent |
| a few timestamps that were 0.3 s early, with the times above a tenth as far apart | a sender lingered now and then | one of several senders is slow |

An event that is stamped over 0.4 s before a confirmed end is not believed: it gets the later table, or the job asks. In a long backlog that says nothing of the events after it, since one record that was held up looks the same.

**What would not help.** Adding 0.8 s to every lookup in a backlog would cover the small errors, but give sound jobs later rows. Only the latest table covers a clock that goes wrong in the outage.

**Test.** `BroadcastClocksTest.aSenderWhoseClockFallsBehindInTheOutageMissesNoChange` is expected to fail.
