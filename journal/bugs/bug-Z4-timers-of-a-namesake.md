# Z4. A removed operator's timers still fired if any state was named after it

**Fixed.** Rank 2, wrong answer.

## How it showed
It was found by a reviewer, in an attack on [A16](bug-A16-abandoned-state-comes-back.md). A plain stage replaced the function `silence`, which had had `inTimeOrder()`, and kept its state `silence.due`. Its `onTimer` was given the leftover timers.
When sliding windows took the name instead, one window came twice, the second time with a count of 1 for 2.

## Cause
`AbandonedTimers` took a timer for a live one if any declared state began with its operator's name.

## Fix
It goes by the states that this kind of timer works on. That costs nothing.

## Test
`AbandonedStateTest.norIfItKeepsAStateThatIsNamedAfterThatOperator` and `aSlidingWindowIsNotClosedTwiceByTheTimerOfAnEarlierOperatorOfItsName` fail without the fix.

## Attacked
Every operator's tags were compared with the names of its states, by reading, and each is covered.
With the fix taken out, both tests failed. No leftover timer fired with a state named `silence`, `silence.w` or `silence.left` either.
