# TF4. After three growths, `copy-unread --key-order partitions` still reordered the events of a few keys

**Open.** Rank 2, wrong answer. If an input has grown three times or more since a savepoint, `savepoint copy-unread --key-order partitions` can reorder the events of a key whose timestamps look like those of a wrong clock. Let the job catch up between growths, or give `--key-order timestamps` if they are right.

## How it showed
Found by a tester of the fix of TO10, who had written none of the code. An input with ten keys grew from 2 partitions to 3, 4 and 6, under one producer with right timestamps.
The plain copy was refused, and advised `--key-order partitions`. With that, 7 of the 10 keys were out of order, and the command exited with 0.

## Cause
The fix of [TO10](bug-TO10-copy-of-an-input-that-grew-twice.md) inferred three growths only if the records contradicted every single number of partitions between. A few keys need not do that.

## Fix
Mostly fixed. The copy now also follows each key through its partitions by its timestamps. If that path contradicts the order of the partitions, and some series of growths would send the key along it,
the copy is refused before anything is written, and advises `--key-order timestamps`.

Two cases still get the order that the operator asks for, because one growth and a wrong clock look just the same. In one, the key's timestamps go backwards within a partition.
In the other, all its records in its latest partition are stamped before those in its saved one, and no record of any key lies in a partition between.
Kafka does not keep when a topic grew, so the two logs are the same, and a refusal would leave the input with one growth no way on. The plain refusal and the docs now advise timestamps after three growths or more.

**What it cost.** An input that grew once, by three partitions or more, can be refused too, if wrong timestamps happen to look like several growths. It can then be copied only by timestamps.

## Test
`UnreadMergeTest.aLoneKeyWithRightTimestampsIsRefusedOrCopiedInOrder` takes 500 keys, each alone, through three series of growths. It fails without the fix. The tester's case was run again: the refusal advised timestamps, and all ten keys were in order.
`soIsOneWhoseTimestampsGoBackwards` is what is left, and is expected to fail.

## Attacked
Nobody else has tried yet.
