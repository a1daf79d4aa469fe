# O4. Results that were only held back count as in doubt

**Fixed.** `resume-output --skip` could give up results that were never sent. It said how many before the operator confirmed.

## How it showed
`RecreatedOutputIT` timed out once in its last round, on crowded cores. The output had been deleted, `w1` killed, and the output created again.

| second | what happened |
| ---: | --- |
| 0 | `w2` takes the ranges of `w1`, whose finisher is in doubt about partitions 0 and 1. So `w2` holds back its own results for those two |
| 1 | `w2` is in doubt about 14 records of partition 2 |
| 4 | The operator skips 50 records. That fences `w2`, which by then has 700 results for partition 0 that are not known to be published |
| 56 | The finisher of `w1` is done. That of `w2` reaches partition 0, and reports all 700 as in doubt |
| 58 | The test skips again. It then waits in vain for each key's last result |

## Cause
A finisher assumed that its term may have sent every record that the journal does not show to be published (`SentRecords.sentThrough`).
Before [holds](../../docs/protocol/stalled-outputs.md), those were the records of a few commits. With holds they could be all that a term has held back.
The first of them has a floor in the deleted topic, so no search can clear any of them.

## Fix
The journal [says which held records are unsent](../../docs/protocol/stalled-outputs.md#held-records-are-not-in-doubt). That costs a long hold two restating commits, and a short one nothing.
`StalledPartitionRemediesTest.resultsThatAFencedSuccessorHadOnlyHeldBackAreNotInDoubt` fails without it.

Held records can still be in doubt if the term is fenced in the hold's first 0.4 s, just after its end, or while an earlier record of its own is unacknowledged.
So can they if the partition loses its evidence again after the finisher has found its floor.

Two cheaper ways were considered and not built.
- **Trust a hold that the control log still lists at the fence.** A worker can learn from a handover that a hold has ended before the log has that, so it may have sent the records.
- **Leave a worker out of a skip while it holds results back.** The same loss then follows if the skip comes just after the hold has ended, or if the worker dies.
