# TO10. After two growths, `copy-unread --key-order partitions` reordered a key's events

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of savepoints and upgrades, who had written none of the code. An input grew from 4 partitions to 6 and then to 8, under one producer with right timestamps. The plain copy was refused, and advised `--key-order partitions`.
With that, 25 of 60 keys were out of order in the new topic, and the command exited with 0.

## Cause
That option puts a key's whole partitions in one order. A key that leaves a partition and comes back has its oldest and its newest records there, so no such order is right.

## Fix
A key may have come back if its saved partition is also its latest, or if the topic has grown three times or more. The copy infers the latter when no single number of partitions explains all the records that lie between.
If the timestamps of such a key disagree with the order of its partitions, the copy is refused before anything is written, also with `--key-order partitions`. The refusal advises only `--key-order timestamps`.

**What it cost.** Such an input cannot be copied by partitions any more. If its timestamps are wrong too, nothing in the log tells the key's order.

## Test
`UnreadMergeTest.aKeyThatMayHaveComeBackToAPartitionIsOrderedOnlyByTimestamps` has two growths and three, and fails without the fix. It also checks that timestamps give the right order. The tester's case was run again, and was refused.

## Attacked
A new tester, on real processes, grew an input from 4 partitions to 6 and 8 with 60 keys, which held. Three growths with few keys did not, which is [TF4](bug-TF4-three-growths-and-few-keys.md).
