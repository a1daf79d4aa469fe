# SW1. `status` often names a commit where timers wait for an earlier stage

**Fixed.** No answer is wrong. It came with the fixes after d566e0a1f, which is right in this test.

## How it shows
An open transaction holds one partition of a first stage. In about half of its reports, a range of the next stage says that it waits for a commit, though its timers wait for that stage. The first stage's range always names the transaction.

## Cause
`RangeReporter.waitsFor` named a commit whenever something was not yet counted, before it asked what the timers wait for. The marks of the first stage's other partition keep coming, so there is nearly always something to count.

## Fix
It names the wait that has lasted longer. To put the timers first in every case would hide a commit that is stuck.

## Test
`TimersAwaitEvidenceTest.theStatusNamesTheEarlierStageWhileOnlyOneOfItsPartitionsIsHeld`. The stage's other range has no timer, and the test lets that one name a commit, which is true.
