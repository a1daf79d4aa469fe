# K3. A worker's clock that jumped deleted state and fired timers

**Open.** Rank 1, wrong answer. If a worker shares its machine with the leading controller, and that machine's clock or the brokers' has been behind ever since the worker joined, a timer that the job sets from `nowMillis()` fires early once the clock is right. Run controllers on machines of their own, or set such timers from `latestNowMillis()`.

## How it showed
A job dropped orders that it had seen in the last hour. Its worker's clock was two hours ahead for five seconds, and all 200 orders then went through a second time.
A clock that was behind did the same to what was written meanwhile.

## Cause
Processing time was the worker's time of day and nothing else.

## Fix
`JobClock` compares that with the brokers' time, which each commit tells. The brokers' time alone would let one broker expire the state of many workers. The lower of the two would let a clock that is
behind write state that expires too soon. So when the two part, the monotonic clock says which has jumped, and the time is the median of the three.

If they have differed ever since the worker joined, the third clock is the leading controller's. Every assignment and every answer to a heartbeat carries it, and the time is again the median.
Timers fire and state expires by that. A time to live counts from the later of the worker's and the brokers', since a message that was slow makes the controller seem to side with the earlier.

A controller whose address has the worker's host gets no vote. Otherwise one machine that is ahead would outvote the brokers and expire state. With only two clocks nothing says which is right, and the time is the earlier.

It costs three more readings of a clock where there was one, and a field in two messages, which an older build skips. While a clock has been ahead since the worker joined, state lives longer by its error.
Two clocks that are ahead together now win, where the earlier clock used to. One machine can be both, if it runs the leader and a broker, or the leader and the worker under different host names, as containers have.

It does not cover a timer that a job sets from `nowMillis()` while there are only two clocks and one has been behind since the worker joined, or while two of three have. That is due too soon once the clock is right.
`Timers.latestNowMillis()` avoids it. What is left to try is to give the job the later time while timers fire by the earlier. That makes timers late instead, but misleads a job that compares `nowMillis()` with a time that it stored.

## Test
`TimeUnderFaultsTest.aClockThatJumpsForAWhileExpiresNoStateAndFiresNoTimer`, in both directions, and `stateThatIsWrittenOnAMachineWhoseClockWasAlwaysWrongLivesItsTime` with a clock that is behind, fail without the fix.
`JobClockTest` has the brokers' clocks jump too. On real processes the first reproduction now gives the 220 results that are right.

## Attacked
A new owner whose clock was two hours wrong from its start, in either direction, expired nothing and fired nothing (`TimeUnderFaultsTest.aNewOwnerWhoseClockIsWrongExpiresNoStateAndFiresNoTimer`).

A timer that was set while a clock had always been behind did fire early, until the controller's clock was added. `aTimerThatIsSetWhileAClockHasAlwaysBeenBehindDoesNotFireEarly` and
`aTimerThatIsSetWhileTheBrokersClocksHaveAlwaysBeenBehindDoesNotFireEarly` fail without it. `aControllerOnTheWorkersMachineCannotConfirmItsClock` fails if that controller has a vote.

`aTimerDoesNotFireEarlyThoughTheLeaderSharesAClockThatHasAlwaysBeenBehind` shows what is left, and is expected to fail.

A first version read the monotonic clock once more for each answer, which shifts every simulated run. `FleetSimulationTest.aWorkerTalksToOnlyAFewOthersEvenInAMove` then found a worker with 15 peers after half
the fleet had stalled, where it allows 12. The answer's own reading is now used. Why that bound depends on timing has not been looked into.
