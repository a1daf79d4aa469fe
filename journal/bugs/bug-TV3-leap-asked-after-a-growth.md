# TV3. After a growth, a range asked about a leap that another had gone by

**Fixed.** The skip that `status` advised then gave one partition two watermarks, and wrote no dead letter.

## How it showed
Found in an outside test of 3c65c5910. The input grew from two partitions to three, and one of two workers was paused while a wrong time arrived.

## Cause
The leader answers such a question itself, but it looked only at the ranges of the asker's home partition.

## Fix
It looks at every range that has read the record, which the recorded starts of the growths tell. That costs nothing until a range asks.

## Test
`TimeLeapsTest.afterAGrowthNoRangeAsksAboutALeapThatAnotherHasGoneBy` fails without the fix. The first case no longer asks.
