# TG6. A refusal sent the copy of an input that had grown once into the wrong order

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [TF4](bug-TF4-three-growths-and-few-keys.md), who had written none of the code. An input grew from 4 partitions to 8, and its producer's clock stepped back 25 s. `--key-order partitions` was refused, and the advised `timestamps` put 94 of 200 keys out of order.

## Cause
That fix refused any key whose timestamps several growths would explain. A clock that steps back can look just so, and one such key refuses the whole copy.

## Fix
That fix was taken out, since one growth and a wrong clock are far likelier than three growths and a handful of keys. TF4 is open again.

## Test
`UnreadMergeTest.oneGrowthAndAClockThatStepsBackAreCopiedByPartitions` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held.
