# K42. A call that hangs only on old state blocks a sound record

**Fixed.** Rank 3, outage.

## How it showed
It was found by reading, and then shown by a test. While an `open` waits, its `close` runs ahead, finds nothing open and hangs. After the restart the `close` was blocked, although it would succeed in its turn.

## Cause
A hung call was logged with nothing to say that it might have been stale.

## Fix
A call that hangs while an earlier call of its key could still change its state is logged as such. It is then kept only from running ahead, and runs in its turn.

That costs one field, and a second restart for a record that hangs in its turn too. Any hang still stops its worker's other ranges for `call-timeout`: a worker has one thread for them all, and cannot tell a hang from a slow call any sooner.

## Test
`DeadlyCallsTest.aCallThatHungOnlyOnOldStateDoesNotBlockItsRecord` was an expected failure before the fix.
