# L2. A compressed backlog made a worker run out of memory at every start

**Fixed.** Rank 1, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested commits, outputs, inputs and the Kafka client.
A worker of 512 MiB with 64 partitions and 12 million readings in zstd ended with `OutOfMemoryError` within seconds, in every life. So did one
with the default 2 GiB and 320 partitions. That was also reported as F3.

## Cause
Input was limited for each range, and not for the worker. Every range asked for 1 MiB at once. That was unpacked to 4 MiB or more, in an array that had grown by doubling.

## Fix
- A read's limit now counts unpacked bytes and the columns, and for input it is hard. `FetchedRecords` stops inside a batch if it must.
- `InputBudget` gives a worker half of `cache-bytes`, from 32 to 256 MiB, for all its queues and reads in flight. Ranges get equal shares. First come, first served
  would allow larger reads, but ranges that stand still would then hold the whole budget, and a new owner's first read would wait behind a backlog.
- A record that is larger than its range's share is read alone, with a loan from a pool. Each stage can always have one loan.
- The adapter fetches no more input of a kind while 8 MiB of it wait to be unpacked. A response is limited to what its reads may keep, or 4 MiB if that is more.

What it cost:
- With many ranges reads are smaller: 300 KiB with 320 ranges and the default heap, where they were 1 MiB. Up to 96 ranges nothing changes.
- A batch that is larger than a read is fetched again for each piece. With batches of 1 MiB and 320 ranges, that is three or four times.
- Ranges that stand still at large records can use up the pool. Other ranges of that stage then wait at their own large records, and `status` says so. One range alone cannot do that.

What it does not cover: Kafka sends a batch whole, so a worker must have room for the largest that the topic's `max.message.bytes` allows, for each broker.
Inherited spans are another matter, which is S1.

## Test
`InputBudgetTest`, and `SmallHeapIT` with a real worker of 256 MiB, which without the fix dies of `OutOfMemoryError`.
Both first reproductions were run again. The worker of 512 MiB lived and gave results. The one with 320 partitions caught up on 3.8 million records in 45 s, in its first life.

## Attacked
No record was lost, repeated or altered.
- Reads with soft and hard limits from 1 byte to 1 MiB, from random offsets, gave what Kafka's consumer gives. The topics had interleaved transactions in all five codecs, with aborts, and one was compacted.
  `FetchedRecordsTest.readsThatStopAnywhereGiveEachCommittedRecordOnceAndUnchanged` keeps a small form of that.
- Real workers of 512 MiB got 2,410 records of up to 22 MB on split partitions, through three rescales and a kill. All 2,400 results were in order, and the ten oversized records were each rejected once.
- One such worker caught up on 640 MB of large uncompressed batches in 320 partitions.
- The simulator's log has no hard limit, and so never needs a loan. It was given one for an experiment, with one record in 128 too large for a share, and a pool for three. 100 seeds of each of five jobs passed.
- Ranges that are held before a large record from the future keep no loan, which `InputBudgetTest` now checks. They fetch that record again every second.

Not tried: zstd windows of 128 MiB. Those are outside the heap and in no budget, and up to eight can be open at once.
