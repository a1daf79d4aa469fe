# KN20. With no controller and no store, an output's first result under another key waits

**Open.** With no controller and no store, an output's first result under another key than its event's waits until one of them is back. To close it would cost either a silent repeat or a far longer outage. So the wait is our choice, and breaks the promise that results flow with no controller.

## How it showed
Listed in an outside reading of d85756c7. f82a90be did not wait.

## Cause
A term may publish outside its scope only once the control log or the store has a note of that.

## Why it stays
Take two runs with no controller and no store. In one the term publishes outside its scope, and in the other it has nothing to publish. Then the power fails: the worker's disk is gone, and Kafka loses the tails of the job's own topics.
The two runs now differ only in the partition that took the result. So a design must do one of three things.

| design | cost |
| --- | --- |
| Publish, and leave the note in Kafka | The result is repeated in silence. The control log is no safer than the journal here, since no leader holds it in memory. |
| Publish, and search every partition for every term after an election | 307,200 searches for a fleet of 320. Eight workers [took 23 to 80 s](../decisions/failover-cost.md) one at a time, and 4.9 s in shared requests. Results wait meanwhile, after every restart of Kafka and the job. |
| **Wait** | Once in a job's life for each output, and only in a double outage. |

We had first meant to put the note in the control log, whose leader reads every foreign record anyway. That would have removed a wait that prevents a repeat.
A topic that is flushed at each write would outlast a power cut, but not an unclean election or a lost disk, which the check also covers.

## Test
`OutputScopeTest.withNeitherAControllerNorTheStoreTheFirstResultForAnotherPartitionWaitsForOneOfThem` asserts the wait, and `thatResultNeedsNeither` is expected to fail. `withNoStoreEitherItWaitsAndSoIsNotRepeated` shows what the wait protects.
