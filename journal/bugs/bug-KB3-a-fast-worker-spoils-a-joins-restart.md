# KB3. A worker whose clock is 0.7 s fast spoils a join's restart

**Fixed.** The join stopped for an operator, or under `--by arrival` gave later rows while it was healthy. The senders' clocks were right.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. All nodes stopped for 5 s under load, and the join then asked for `order-join`. With `--by arrival`, 55 of 6,955 events got rows from up to 9 s later. With a worker that was 0.45 s fast, 7 did.

## Cause
`ConfirmedEnds.sourceOf` and `JoinRule.isStampedEarly` call a timestamp early if it is 0.4 s behind the node's time of day. But that clock is trusted while it is within 1 s of the brokers'.

## Fix
The lowest time of day, by which a timestamp is called early, now leaves out what the machine's clock is surely ahead of the brokers' (`BrokerClock.leadMillis`). Timers and expiry still use the machine's clock within 1 s.

## Test
`GapsInTheTicksTest.alsoIfItsWorkersClockIsALittleFast`.
