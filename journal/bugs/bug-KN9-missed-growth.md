# KN9. A new job could miss that its table had grown

**Fixed.** A new job reads each partition of a table until it has seen 128 keys, so a long history of a few keys no longer hides that the topic has gained partitions.

## How it showed
Found in an outside test of d85756c7. Behind 150,000 versions of one row, 1,000 sound rows were blocked as misplaced.

## Cause
The sample of keys stopped at 100,000 records in each partition. A first fix lifted that for the first partition only, which fails if none of its keys has moved.

## Fix
Kafka does not record a growth, and the last record of any partition may be the only one that shows it. So no limit on records is sound, and a table's sample has none.
Beyond 100,000 records it reads 4 MiB at a time, not 128 KiB, and `status` says what it waits for.

## Test
`GrowthAroundALoadTest.thatIsFoundBehindALongHistoryOfOneKey` and the one after it.

## Cost
Before a job is created, or a table added, one controller reads the whole of each partition that has fewer than 128 keys, one after another. The load reads the same records afterwards.
In one run with a local broker, 2 million versions of 100 bytes took at most 2.3 s. At that rate 960 such partitions would take 37 minutes.
A table with more keys, or a compacted one, costs what it did. Workers, outputs, restarts and rescales are not affected.
