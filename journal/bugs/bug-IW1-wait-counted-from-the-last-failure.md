# IW1. The wait for senders was counted from an outage's last failed read

**Fixed.** With `idleAfter`, an event that its sender had kept through an outage of Kafka could be late, although the sender was back within 45 s.

## How it showed
`TimeUnderFaultsTest.whatASenderHeldBackInAnOutageIsNotLate` failed once controllers began to poll the inputs, which shifted the simulation's timing. It has been shown only in the simulator.

## Cause
Paused brokers fail a read only when it times out. The last read timed out 2.2 s before the brokers woke, and the next was answered. The 45 s began at that timeout, so they ended 42.8 s after the outage, and the sender came at 43.
An outage that ends just before a timeout loses almost a whole timeout in this way. The code was the same in 9d552cb60, where that test's pause happened to end early enough.

## Fix
The first read that is answered after a failure also begins the wait anew.

## Test
`TimeUnderFaultsTest.theWaitForSendersCountsFromTheEndOfAnOutageAndNotFromItsLastFailure` tries five lengths of the pause.
