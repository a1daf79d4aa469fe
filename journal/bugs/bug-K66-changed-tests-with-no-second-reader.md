# K66. Changes to fault tests had had no second reader

**Fixed.** Rank check, weak check.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading [the record of such checks](../runs/changed-tests.md), which stopped at `40240f7` but for `a48038d`. Since then 26 commits had changed tests or the simulator.

## Cause
The rule that somebody else checks a changed test is kept by hand.

## Fix
Somebody who wrote none of them [has now read them](../runs/changed-tests.md#a-fourth-reader-from-40240f7-to-6bfbb9f). Two changes are milder, both with reason, and none hides a wrong answer. That covers the commits up to `6bfbb9f`, and no later one.

## Test
There is none. No test can show whether a change has been read.
