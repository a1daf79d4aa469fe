# PC1. A partition went idle before a Java producer had left a silent broker

**Fixed.** Rank 1, wrong answer.

## How it showed
Found in an outside test. With `idleAfter` of 5 s, one broker of three was paused for 45 s, and 1,000 of 2,680 events were late.

## Cause
Senders got 20 s to reconnect. A Java producer waits 30 s for an answer.

## Fix
They get 45 s, which also covers one attempt to connect to the silent broker (`InputLog.reconnectTime`). A sender with longer timeouts, such as librdkafka's minute, is [KN6](bug-KN6-senders-that-cannot-send.md).
The test kit keeps its 20 s, on which jobs' tests rely.

## Test
`TimeUnderFaultsTest.whatASenderHeldBackInAnOutageIsNotLate`, whose sender now takes 43 s.

## Cost
After an outage, a slow read or a failover, a quiet partition's windows close up to 25 s later.
