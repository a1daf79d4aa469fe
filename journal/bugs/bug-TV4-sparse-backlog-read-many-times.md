# TV4. A sound backlog of large, sparse records was read five times over

**Fixed.** The check for leaps in event time made such a backlog take 39 s, against 3 s on d85756c7.

## How it showed
Found in an outside test of 3c65c5910, with 10,000 records of 20 kB that were five minutes apart.

## Cause
Every record is then a leap. The range looked ahead by 256 KiB at a time, and fetched its whole batch again after each look.

## Fix
A look now covers as many bytes as the batch. The first case then took 10 s on crowded cores, and read 400 MB for its 190, against 964. That is still slower than d85756c7, and is what the check costs.
A range that looks ahead may hold a second read of its batch's size.

## Test
`TimeLeapsTest.aSoundBacklogOfLargeLeapsIsNotReadManyTimes` fails without the fix.
