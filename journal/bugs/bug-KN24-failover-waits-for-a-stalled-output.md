# KN24. After an election, a failover waits for a stalled output

**Open.** After an election of its journal, a failover waits for any stalled output partition in the worker's scope.

## How it showed
Listed in an outside reading of d85756c7. It also suspected that timers of one instant whose keys share a long prefix can fill the heap.

## Cause
The check for a lost tail must ask every partition that the term may have written to.

## What is left
No fix has been tried.

## Test
`LostTailsTest.aFailoverAfterAnElectionThatLostNothingDoesNotWaitForAnOutput` is expected to fail.
