# K3. A worker's clock that jumped deleted state and fired timers

**Open.** Rank 1, wrong answer. A jump of a worker's clock no longer does harm, but if the clock has been behind ever since the worker joined, a timer that the job sets from `nowMillis()` fires early once the clock is right. Set such timers from `latestNowMillis()`, or set a machine's clock before you start its worker.

## How it showed
A job dropped orders that it had seen in the last hour. Its worker's clock was two hours ahead for five seconds, and all 200 orders then went through a second time.
A clock that was behind did the same to what was written meanwhile.

## Cause
Processing time was the worker's time of day and nothing else.

## Fix
`JobClock` compares that with the brokers' time, which each commit tells. The brokers' time alone would let one broker expire the state of many workers. The lower of the two would let a clock that is
behind write state that expires too soon. So when the two part, the monotonic clock says which has jumped, and the time is the median of the three.

If they have differed ever since the worker joined, nothing says which is right. Timers then fire and state expires by the earlier, and a time to live counts from the later.

It costs three more readings of a clock where there was one. In that last case, timers are late and state lives longer, by the clock's error.

It does not cover a timer that a job sets from `nowMillis()` while a clock has been behind since the worker joined. That is due too soon once the clock is right. `Timers.latestNowMillis()` avoids it.

## Test
`TimeUnderFaultsTest.aClockThatJumpsForAWhileExpiresNoStateAndFiresNoTimer`, in both directions, and `stateThatIsWrittenOnAMachineWhoseClockWasAlwaysWrongLivesItsTime` with a clock that is behind, fail without the fix.
`JobClockTest` has the brokers' clocks jump too. On real processes the first reproduction now gives the 220 results that are right.

## Attacked
A new owner whose clock was two hours wrong from its start, in either direction, expired nothing and fired nothing (`TimeUnderFaultsTest.aNewOwnerWhoseClockIsWrongExpiresNoStateAndFiresNoTimer`).

The timer that is not covered does fire early: `aTimerThatIsSetWhileAClockHasAlwaysBeenBehindDoesNotFireEarly` is expected to fail. Two clocks that never agreed need a third to say which is right.
Commit `2a59a93` tried the leading controller's, and the timer then fired on time. It is not part of this build: if that controller shares a machine with the journal's broker, one clock that is ahead outvotes the worker and expires state, which is worse.
