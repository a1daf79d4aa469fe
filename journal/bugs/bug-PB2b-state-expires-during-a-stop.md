# PB2b. State expires during a stop, although the backlog would have used it

**Open.** A job that drops repeats by a time to live in processing time lets them through after any longer stop. It is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The manual's example had a time to live of 15 s. 100 orders were each sent twice, seconds apart, and the worker was stopped between the two for 20 s. 200 came out.

## Cause
Timers in processing time wait for the backlog, but expiry does not. `Lease.callMillis` goes by the time of day, and clean-up timers wait for no input.

## Test
`TimeThatPassesInAFaultTest.alsoIfTheWorkerIsThenAwayForLonger` is expected to fail. It passes if the worker stays.

## A way around it
Use `Ttl.inEventTime`, or a time to live that is longer than any outage.
