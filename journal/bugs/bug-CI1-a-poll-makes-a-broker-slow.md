# CI1. A quiet worker called a sound broker slow

**Fixed.** Found in an outside test of 47b3386f1. It is very likely what failed all seven tests of `BlockedJobIT` in CI on bde543245.

## How it showed
In a quiet job with one blocked record, 10 to 23% of the statuses also had `broker-slow`, although the broker answered in about a millisecond. The fewer other processes ran, the likelier it was, so our own crowded runs never saw it.

## Cause
`RoundTrips` times a broker by the quickest call since the last checkup, and sends no ping after a checkup with a quick call. The next interval of a quiet worker then held only polls. A poll asks the broker to wait 100 ms for records, which is also the limit for a slow broker.

A poll that was still open counted as silence in the same way.

## Fix
A poll counts only if it came back quickly, and is never taken for silence. It still marks its broker as in use, so that a ping times it.

The finder left polls out altogether. A busy worker that only reads from a broker would then ping it at every checkup, and one whose poll hangs would stop pinging. So quick polls still save the ping, and an open poll still causes one.

## Test
`RoundTripsTest.aPollThatWaitsForRecordsDoesNotMakeItsBrokerSlow` and `norDoesOneThatIsStillWaiting` fail without the fix. The two tests after them hold what the simpler cure would have lost.
