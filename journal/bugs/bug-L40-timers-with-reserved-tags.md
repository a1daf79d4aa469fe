# L40. A timer whose tag began with U+0001 or U+0002 never fired

**Fixed.** Rank 2, wrong answer.

## How it showed
A tester of the core suspected it from the code, and a developer showed it with the test kit. A function tagged its timers with text from its records. Those whose tag began with one of the two characters never reached it, and nothing said so.

## Cause
The sweeps of a time to live and the timers of operators are told by those first characters. One that matches no state or operator is dropped, since an upgrade may have removed its owner.

## Fix
To set such a timer, where it would be taken for another's, now makes a bad record (`GuardedTimers`). To cancel one does nothing, so a function cannot cancel a window's timer either.
It costs a small object for each call of a pipeline's function. A timer that was set before the stage had a time to live, or by an earlier build, is still dropped.

## Test
`SilentMistakesTest.aTimerIsRefusedIfItsTagWouldPassForAnOperatorsOrASweeps` fails without the fix.
`AwkwardInputTest.aTimerLeftByWindowsOfAnotherSlideGivesNoResult` forges a window's timer on purpose, and now sets it past the guard. What it checks is unchanged.

## Attacked
A new tester, on real processes, saw such tags become dead letters, and other tags fire.
