# CO2. An event ran before its key's timer that was due when it was set

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. Each order set a timer for the present. About one order in a hundred found that the last one had not fired, if a timer in event time waited for a service or for state.

## Cause
At the end of a turn with no fixed times, `JustDueTimers` forgot every timer, on the ground that the next turn reads the clock again. But the range then starts events ahead with the time at which *this* turn began, which can be before those timers.

## Fix
It forgets only the timers up to the turn's own time.

## Test
`DueTimersTest.aTimerForThePresentFiresBeforeItsKeysNextEventThoughOneInEventTimeWaitsMeanwhile`.
