# K3. A worker's clock that jumped deleted state and fired timers

**Fixed.** Rank 1, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
A job dropped orders that it had seen in the last hour. Its worker's clock was two hours ahead for five seconds, and all 200 orders then went through a second time.
A clock that was behind did the same to what was written meanwhile.

## Cause
Processing time was the worker's time of day and nothing else.

## Fix
`JobClock` compares that with the brokers' time, which each commit tells. The brokers' time alone would let one broker expire the state of many workers. The lower of the two would let a clock that is
behind write state that expires too soon. So when the two part, the monotonic clock says which has jumped, and the time is the median of the three.

If they have differed ever since the worker joined, nothing says which is right. Timers then fire by the earlier. A time to live has no safe guess, since state must neither end too soon nor outlive its time.
So a call that turns to state which expires in processing time blocks its range, and a read of such state is declined. `status` says how far apart the clocks are, and all goes on when they agree or the range moves.
Only the sweeps go on, and delete what both clocks call expired. Brokers that were slow to answer seem to be behind by up to their round trip, so that much is not held against a worker.

It costs three more readings of a clock where there was one. In that last case, timers are late by the clock's error, and it costs availability: a job with such state stops on a worker that starts
a second or more from the brokers' time, whichever of them is wrong. While every commit of a new worker takes over a second, state can still outlive its time by that long.

A timer that a job counts from `nowMillis()` in that case would be due too soon once a clock that was behind is set. So its cell keeps a `TimerHold`: the later clock's time at the call,
and the time that the timer is meant for by that clock. It does not fire while the later clock is between the two. If the later clock was ahead and is set back, it leaves that interval, so a clock that
was years ahead holds nothing for years. The hold moves with the cell, through savepoints and exports too. Clocks that stay as they are fire the timer on time.

That costs 16 bytes for such a timer, and time. The engine cannot tell whether a call that read the time counted its timer from it, and a grain's timers fire in order, so other timers can be late by the
lesser of the clocks' difference and the held timer's length. Where that would be over an hour, the call blocks its range instead. `status` names the clocks, and the range goes on when they agree.

It does not cover a time that a job stores or emits while the clocks disagree, which is the earlier of the two, nor a timer that a later call counts from such a time. `Timers.latestNowMillis()` gives the later.
A wrong clock that the worker shares with its journal's broker is [H20](bug-H20-worker-and-journal-share-a-wrong-time.md). Nor does it cover a timer that is set beside a clock that is behind and then moves to a worker whose clock has always been ahead.

## Test
`TimeUnderFaultsTest.aClockThatJumpsForAWhileExpiresNoStateAndFiresNoTimer`, in both directions, and `stateThatIsWrittenOnAMachineWhoseClockWasAlwaysWrongLivesItsTime` with a clock that is behind, fail without the fix.
`JobClockTest` has the brokers' clocks jump too. On real processes the first reproduction now gives the 220 results that are right.

## Attacked
A new owner whose clock was two hours wrong from its start, in either direction, expired nothing and fired nothing (`TimeUnderFaultsTest.aNewOwnerWhoseClockIsWrongExpiresNoStateAndFiresNoTimer`).

A timer that was set on a clock that had always been behind did fire early at first. `aTimerThatIsSetWhileAClockHasAlwaysBeenBehindDoesNotFireEarly`, `aTimerThatIsSetWhileTheClocksHaveNeverAgreedFiresAfterItsTime` and
`aTimerThatWouldBeInDoubtForHoursIsNotSetUntilTheClockIs` fail without the hold.
Commit `2a59a93` first tried to let the leading controller's clock decide. It is not part of this build: if that controller shares a machine with the journal's broker, one clock that is ahead outvotes the worker and expires state, which is worse.

State that outlives its time is a wrong answer too (PR36). At first a time to live counted from the later clock and ended by the earlier, and on real processes 660 reads saw such state on a worker that had started ten minutes ahead.
Such a worker now uses none of it. `stateThatIsWrittenWhileAClockHasAlwaysBeenAheadExpiresInTime` and `noReadShowsWhatHasExpiredOnAWorkerWhoseClockWasAlwaysWrong` fail without that.
`brokersThatAreSlowFromAWorkersStartBlockNoStateThatExpires` shows that slow brokers block nothing.
The trial `wrong-clock-at-start` now passes on real processes, with 2,862 reads of state that had to have expired.

The block also stopped a worker whose own clock was right, if it restarted beside a broker whose clock was wrong. That is fixed as [I2](bug-I2-brokers-clock-blocks-a-new-worker.md).
