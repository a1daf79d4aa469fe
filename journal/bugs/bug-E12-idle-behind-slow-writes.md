# E12. A partition passes for idle while its events wait behind slow writes

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by the check of the promises.
In the trial `clocks` of [the check of the promises](../runs/promise-checks.md), seed 9602 on `8f8842b8`, one broker's clock was stepped back by 40 s. For 4.6 s after that, a write to some partitions took 1.5 s.
Six orders that had been sent in time, to two partitions that had each taken a record 4.6 s before, went to `late-orders`. That breaks PR15. It is what the fix of [E3](bug-E3-idle-while-followers-stall.md) left.

## Cause
This is read from the record and the code, since nothing logs a check that passes. A broker takes a connection's requests one at a time, so the orders were in no log until the slow writes before them had ended.

- `ReplicationChecks` looks at the topic only when a partition has already been quiet for its whole timeout. What it finds restarts the wait only of the partitions that asked.
- It passes if the high watermark reaches the sampled end within a second. So it passes in the last second of every slow write, although the next request is waiting.

Three seconds after their last records the two partitions asked for the first time, just as a slow write ended.

## Fix
`FollowerWatch` times the topic's replication five times a second, for as long as any of its partitions is quiet and could go idle. A wait of over a second [sets the wait for idleness back](bug-Q22-faltering-follower-stops-idleness.md), for all of the topic's partitions.
A shorter one keeps the idle watermark back by ten times its length, for ten seconds, since a sender can have six requests in a row. So a cluster whose followers are always somewhat slow still has idle watermarks, only later ones.

It costs a worker with such a partition two more requests to each of the topic's leaders in each sample, and jobs without `idleAfter` nothing.
It bounds the wait in a connection. A sender that has built up a backlog of its own, or that waits behind another topic, cannot be told from a quiet one.

## Test
`TimeUnderFaultsTest.anEventThatWaitsBehindSlowWritesToAnotherPartitionIsNotLate` and `norIsOneThatWaitsBehindWritesOfUnderASecond` fail without the fix. `SlowFollowerIT.aWaitOfUnderASecondIsTimed` asks real brokers.

## Attacked
Seed 9602 was run again on `5997ebed`, through `storm`, `outage`, `cut-broker` and `clocks`, and passed. But no write in its `clocks` was slow this time, so that shows only that the fix does no harm there.
In `cut-broker` the watch saw the followers stall, and no event was late. No worker logged that event time waits except during a fault.

Two things broke in the simulator, and are mended: [Q21](bug-Q21-followers-unwatched-between-reads.md) and [Q22](bug-Q22-faltering-follower-stops-idleness.md).
