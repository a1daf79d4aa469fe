# G20. A commit that was held up landed behind a fence, and counted

**Fixed.** Rank 2, wrong answer.

## How it showed
It was found by a reviewer, in an attack on [G10](bug-G10-fence-in-the-place-of-a-lost-commit.md), in the simulator. A worker was paused just after it had handed a commit to the Kafka client. Its journal lost the commit before that, and the fence took its offset.
The held commit landed next, and counted. The worker went on beside its successor, and both published the same dead letter.

## Cause
The silence was measured up to when a commit was sent, and not up to when it was acknowledged. The commit after it did look back, but found the held one in its place.

## Fix
The silence now lasts until the acknowledgement. It allows three times what a commit usually takes, since it spans one more of them. That costs one more read of the journal after a commit that took long.

## Test
`LostTailsTest.aCommitThatWasSentInTimeAndLandsBehindSuchAFenceStopsTheWorkerToo` had the dead letter twice without the fix.
