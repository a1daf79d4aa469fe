# PB2b. State expires during a stop, although the backlog would have used it

**Open.** A job that drops repeats by a time to live in processing time lets them through after any longer stop. It is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The manual's example had a time to live of 15 s. 100 orders were each sent twice, seconds apart, and the worker was stopped between the two for 20 s. 200 came out.

## Cause
Timers in processing time wait for the backlog, but expiry does not. `Lease.callMillis` goes by the time of day, and clean-up timers wait for no input.

## What was tried
Commit 7970c390a has clean-ups wait for the input as a job's timers do, and has a call judge expiry by its record's timestamp, or by the time of day if that is earlier. That cures this case, and it was taken back.

- After a full stop, nothing but its timestamp says when a record came. An order that a sender with a slow clock sent after its time to live was dropped as a repeat, which loses a sound record. `TimeThatPassesInAFaultTest.soDoesOneThatComesDuringAFullStop` shows that.
- By reading: a read goes by the time of day, so it would find an entry gone that the backlog then renews. And in a stage with event time, or behind one, a call's timestamp is no time of arrival at all.

A cure needs each record's arrival in every stage, a stored floor so that a range's time never goes back, and reads that go by that floor. The manual's example is in event time meanwhile.

## Test
`TimeThatPassesInAFaultTest.alsoIfTheWorkerIsThenAwayForLonger` is expected to fail. It passes if the worker stays.

## A way around it
Use `Ttl.inEventTime`, or a time to live that is longer than any outage.
