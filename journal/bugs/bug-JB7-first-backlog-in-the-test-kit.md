# JB7. The test kit gave a join's first backlog later rows than a cluster does

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of d85756c7. A sign-up, a use and a change of plan in the first `atOnce` gave the second plan.

## Cause
The kit creates its job at time 0, which `Joins` took for an unknown time. Every change of the first load then lost its timestamp.

## Fix
The start of a load is [recorded](bug-BK1-restored-join-sees-later-rows.md), so 0 is a time like any other. On a test's clock no stamp counts as from the future, as elsewhere in the engine.

**Cost.** `JoinBacklogTest.anEventOfTheFirstBacklogSeesTheRowOfItsTime` fails without the fix. It replaces a case that demanded the wrong answer.

## Test
A test that relied on its first backlog seeing later rows changes. The kit has no records from before the job, so it cannot show a backfill.
