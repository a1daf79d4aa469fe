# E12. A partition passes for idle while its events wait behind slow writes

**Open.** Rank 2, wrong answer. If a slow follower makes each write to an input take a second or two, events that wait in their sender's connection for longer than the idle timeout can go to the late output. Give `idleAfter` a timeout that is longer than `replica.lag.time.max.ms`, or several times your slowest write.

## How it showed
In the trial `clocks` of [the check of the promises](promise-checks.md), seed 9602 on `8f8842b8`, one broker's clock was stepped back by 40 s. For 4.6 s after that, a write to some partitions took 1.5 s.
Six orders that had been sent in time, to two partitions that had each taken a record 4.6 s before, went to `late-orders`. That breaks PR15. It is what the fix of [E3](bug-E3-idle-while-followers-stall.md) left.

## Cause
This is read from the record and the code, since nothing logs a check that passes. A broker takes a connection's requests one at a time, so the orders were in no log until the slow writes before them had ended.

- `ReplicationChecks` looks at the topic only when a partition has already been quiet for its whole timeout. What it finds restarts the wait only of the partitions that asked.
- It passes if the high watermark reaches the sampled end within a second. So it passes in the last second of every slow write, although the next request is waiting.

Three seconds after their last records the two partitions asked for the first time, just as a slow write ended.

## Fix
Nothing has been tried yet. Look at the topic all through a partition's quiet time, let any failure restart the wait of every partition of the topic, and count a noticeable wait for replication as a failure.

## Test
`TimeUnderFaultsTest.anEventThatWaitsBehindSlowWritesToAnotherPartitionIsNotLate` is expected to fail. It shows the first of the two causes. The simulator's log has no second of patience, so the other needs `SlowFollowerIT`.
