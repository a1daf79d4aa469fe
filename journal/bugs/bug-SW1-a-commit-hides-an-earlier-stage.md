# SW1. `status` often names a commit where timers wait for an earlier stage

**Open.** No answer is wrong. It came with the fixes after d566e0a1f, which is right in this test.

## How it shows
An open transaction holds one partition of a first stage. In about half of its reports, a range of the next stage says that it waits for a commit, though its timers wait for that stage. The first stage's range always names the transaction.

## Cause
`RangeReporter.waitsFor` names a commit whenever something is not yet counted, before it asks what the timers wait for. What these ranges have left to count is not traced; marks of progress are the guess.

## Test
The last assertion of `TimersAwaitEvidenceTest.theStatusNamesTheEarlierStageWhileOnlyOneOfItsPartitionsIsHeld` is expected to fail.
