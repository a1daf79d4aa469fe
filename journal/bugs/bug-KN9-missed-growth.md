# KN9. A new job can miss that its table has grown

**Open.** A new job misses that a table's topic has gained partitions if no key of its first partition has moved, and the keys that have moved lie behind 100,000 records of a few others. It then takes their rows for misplaced.

## How it showed
Found in an outside test of d85756c7. Behind 150,000 versions of one row, 1,000 sound rows were blocked as misplaced.

## Cause
The sample of keys stopped at 100,000 records in each partition.

## Fix
The first partition has been through every growth, so its sample now goes on to 128 keys or its end. That mends the case that was shown.
A growth moves at least half of all keys, so what is left takes a table with only a few keys in that partition. Sampling every partition without a limit would end it,
but one controller would then read the whole of any table with few keys before the job is created.

**Cost.** `GrowthAroundALoadTest.thatIsFoundBehindALongHistoryOfOneKey` fails without the fix. The case that is left is beside it, and is expected to fail.

## Test
The controller may read one whole partition.
