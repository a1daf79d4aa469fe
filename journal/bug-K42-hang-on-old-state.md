# K42. A call that hangs only on old state blocks a sound record

**Open.** Rank 3, outage. A call that runs ahead of its turn, and hangs on state that it would never see in log order, blocks its sound record, and any hang stops its worker's other ranges for `call-timeout`. Write functions that end on any state, and run `retry-record` for such a block.

## How it showed
It was found by reading, and a test now shows it. While an `open` waits, its `close` runs ahead, finds nothing open and hangs. After the restart the `close` is blocked, although it would succeed in its turn.

## Cause
A hung call is logged with nothing to say that it might have been stale. A worker has one thread for all its ranges, and cannot tell a hang from a slow call before the timeout.

## Fix
One fix was built, passed the test below, and was taken out again. The log marked a call that hung while it could still be stale, and forbade only running it ahead. A record that always hangs then cost two restarts,
where one is promised and `HangChecker` allows one. The two cannot be told apart without running the call again. The mark is still used for [calls that end the process](bug-K16-record-that-exhausts-the-heap.md), and `CallWatch` could set it too.

The direction that keeps both promises is never to run a call that could become stale. That gives up the prefetching which such calls do.

## Test
`DeadlyCallsTest.aCallThatHungOnlyOnOldStateDoesNotBlockItsRecord` is expected to fail.
