# ST1b. With repeating timers, a slightly full worker processed no event at all

**Fixed.** Rank 3, outage.

## How it showed
Found in an outside test of 9d552cb60. Each of 20,000 keys had a timer that set itself again after 4 s, and three workers were 80% busy. After one was killed, the others answered none of the events of the last 30 s.

## Cause
Each turn read the clock afresh, and fired every due timer of the range before any event. Where timers fell due as fast as they fired, one was always due.

## Fix
An event now waits only for the timers that were due when it arrived; see [the decision](../decisions/timers-after-their-input.md). In the same test the two workers answer as many events as arrive, and the longest wait is 10.6 s.
The timers lag as much as the events do. `TimersAfterInputTest.timersThatNeedMoreThanAWholeWorkerStarveNoEvent` covers timers that count from the present and timers that keep a fixed rate.
