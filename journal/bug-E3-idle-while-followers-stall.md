# E3. A partition whose followers had stalled passed for idle

**Open.** Rank 1, wrong answer. With `idleAfter`, events that were sent in time are late if a broker stops replicating but still answers clients, as when it is cut from the other brokers. Set the idle timeout above the brokers' `replica.lag.time.max.ms`, with room to spare.

## How it showed
In the trial `clocks` of [the check of the promises](promise-checks.md), seed 9220 on `9d58f61`, one broker's clock was stepped back by 40 s. No write was acknowledged for 8 s, and 79 events that had been sent in that time went to the late topics.

## Cause
The leader holds such records above its high watermark, and goes on answering reads at once. `IdlePartitions` confirms the end with `Log.extent`, which asks the followers only for their metadata, and the leader for its high watermark.
So nothing looks slow, and [the fix of A15](bug-A15-outage-counts-as-idleness.md) does not begin the wait again.

## Fix
Nothing has been tried yet. Ask the leader for the end of its log too, and count it as trouble if that is past the high watermark. A sender's other partitions wait behind the stalled one, so that should hold back all partitions of the topic.

## Test
`TimeUnderFaultsTest.aRecordThatWaitsForItsFollowersIsNotLate` is expected to fail. The trial `cut-broker` does the same to real brokers.
