# TF4. After three growths, `copy-unread --key-order partitions` still reordered the events of a few keys

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of TO10, who had written none of the code. An input with ten keys grew from 2 partitions to 3, 4 and 6, under one producer with right timestamps.
The plain copy was refused, and advised `--key-order partitions`. With that, 7 of the 10 keys were out of order, and the command exited with 0.

## Cause
The fix of [TO10](bug-TO10-copy-of-an-input-that-grew-twice.md) inferred three growths only if the records contradicted every single number of partitions between. A few keys need not do that.

## Fix
Commit `5d5c723b` followed each key through its partitions by its timestamps, and refused if some series of growths would send it along that path. That mended the first case.
But one growth and a clock that steps back look the same, and there the refusal led to a wrong order, which is [TG6](bug-TG6-one-growth-and-a-clock-that-steps-back.md). So it was taken out again.

Kafka does not keep when or how often a topic grew, so the two logs can be the same, and only the operator can tell them apart.

So the copy asks, and the inference is deleted. `--key-order partitions` needs `--partition-counts`, from which each key's path follows exactly, and it refuses a key whose partitions that path does not order.
A flag that says "it grew once" would have been simpler, but would refuse a topic that went from 2 partitions to 4 and 12, where no key comes back.
With no counts, the plain copy goes on only where a key's timestamps keep its partitions strictly apart. Equal timestamps, as of records that have none, had let the guess decide.

## Test
`UnreadMergeTest.aLoneKeyWithRightTimestampsIsRefusedOrCopiedInOrder` takes 500 keys, each alone, through three series of growths. It failed before, and so did `soIsOneWhoseTimestampsGoBackwards`.
