# Q22. A follower that faltered now and then kept a partition from going idle

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [E12](bug-E12-idle-behind-slow-writes.md), and was in no release. In the simulator a job had `idleAfter` two minutes, and one write in every 90 s took 1.5 s. Its quiet partition never went idle, so its windows would not have closed.
Also, once a worker had seen one slow write, every range that it opened later waited 20 s for its idle watermark.

## Cause
Each slow write began the whole timeout again, for all partitions of the topic. And a new range took the slow writes of the worker's whole term for news.

## Fix
Each second of a slow write now sets the wait back by 20 s, and there is no idle watermark for 20 s after it. So a timeout of up to 20 s begins again as before, and a longer one after a stall of about a twentieth of its length.
A new range heeds only a slow write of the last 20 s or so. A partition that is already idle still begins its whole wait again if its own check fails, as it did before E12.

## Test
`TimeUnderFaultsTest.aFollowerThatFaltersNowAndThenDoesNotKeepAPartitionFromGoingIdle` and `aRangeThatMovesDoesNotWaitForASlowWriteOfLongAgo` fail without the fix.
