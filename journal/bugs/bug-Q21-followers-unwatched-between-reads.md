# Q21. Followers went unwatched between two reads

**Fixed.** Rank 2, wrong answer.

## How it showed
It was found by a reviewer, in an attack on [E12](bug-E12-idle-behind-slow-writes.md). In the simulator, with `commit-interval=5s`, an event that had waited behind a write of three seconds was late.

## Cause
`FollowerWatch` ran for one second after each read of a quiet partition, and the reads were five seconds apart.

## Fix
It runs until the next read is overdue, and a read that is overdue restarts the wait for idleness anyway. A job with a long interval now samples as often as any other.

## Test
`TimeUnderFaultsTest.norIsOneThatWaitsBehindASlowWriteBetweenTwoReads` begins the write at five places between two reads. One of them failed without the fix.
