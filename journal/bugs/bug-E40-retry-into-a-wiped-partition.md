# E40. A worker's own retry repeats a batch in a wiped partition

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a developer who was reading the watch of [K23](bug-K23-wiped-topic-and-a-late-batch.md), and staged in the simulator. A batch was written and its answer was lost.
The partition was then emptied and moved before the worker's retry. The output had the counts 1, 2, 3, 3, and `status` named no problem.

## Cause
For the ten seconds that its evidence lasts, `OutputQueue` sent an unanswered batch again with no search, and relied on the broker to know it. The watch for late copies begins behind the acknowledged copy, so it saw nothing.

## Fix
Before such a retry the queue asks where the partition starts. If that is past the batch's floor, it searches. A broker that still knows the producer settles the matter, and otherwise the output blocks until `resume-output`.

It costs one round trip for each retry of an unanswered write. No format has changed. A partition that is both emptied and moved between that answer and the retry's arrival is still K23, and `status` does not name that repeat.

## Test
`RetryAfterAWipeTest.aPartitionThatWasEmptiedAndMovedBlocksAndDoesNotGetTheBatchTwice` fails without the fix. Its two controls need no operator.

## Attacked
A new tester read the change and found nothing. A run of `tidewater chaos` on Kafka 3.9 with a deposed broker, a reassignment and a purged output passed, with seed 10303.
