# KB3. A worker whose clock is 0.7 s fast spoils a join's restart

**Open.** The join stops for an operator, or under `--by arrival` gives later rows while it is healthy. The senders' clocks are right.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. All nodes stopped for 5 s under load, and the join then asked for `order-join`. With `--by arrival`, 55 of 6,955 events got rows from up to 9 s later. With a worker that was 0.45 s fast, 7 did.

## Cause
`ConfirmedEnds.sourceOf` and `JoinRule.isStampedEarly` call a timestamp early if it is 0.4 s behind the node's time of day. But that clock is trusted while it is within 1 s of the brokers'.

## Test
`GapsInTheTicksTest.alsoIfItsWorkersClockIsALittleFast` is expected to fail. It passes with a right clock. The later rows have no test of their own.

## A way around it
Keep the nodes' clocks within 0.3 s of the brokers', or answer `--by stamps`.
