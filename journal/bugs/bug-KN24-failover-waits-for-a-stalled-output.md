# KN24. After an election, a failover waited for a stalled output

**Fixed.** After an election of its journal, a failover waited for any stalled output partition in the worker's scope. Now only the results for that partition wait.

## How it showed
Listed in an outside reading of d85756c7. It also suspected that timers of one instant whose keys share a long prefix can fill the heap.

## Cause
The check for a lost tail must ask every partition that the term may have written to, and the term ended only after the last answer.

## Fix
A lost commit's result can be repeated only in the partition that has it. So once the others have shown no loss, and the rest have been silent for a failure timeout, the term ends,
and the silent partitions join the [holds](../decisions/stalled-outputs.md) of its successors. `DeferredTailChecks` asks them when they are back. It needs feature level 3,
since an older leader would ask only those to which the journal has a result.

Our first version repeated a result in `anOutputThatStaysOfflineForLongGetsNoResultTwice`. It made only the second search, which reads no records, and the broker had forgotten the producer by then.
`tails.pml` had passed, because its output never forgets.

## Cost
If a silent partition later shows a loss, the ranges have already gone on from the journal's end, and reads by key have shown that. Before, they stood still until `accept-loss`, and then did the same.

## Test
`LostTailsTest.aFailoverAfterAnElectionThatLostNothingDoesNotWaitForAnOutput`, two safeguards in `tails.pml`, and three planted bugs.
