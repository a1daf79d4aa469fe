# RC3. A backlog of large records in one partition took over three minutes

**Fixed.** Rank 3, outage. No answer was wrong.

## How it showed
Seed 8039 of [the release checks of 0.2](../runs/promise-checks.md#the-release-checks-of-02) failed PR16 and PR41. The trial `backlog` puts 20,000 records of 60 kB into one partition, compressed with zstd.
Their range advanced without a gap, at about 90 records or 5 MB a second. After three minutes it had about a minute's work left, and `status` said that it was behind.

## Cause
A range has one read in flight, and no read returned more than 1 MiB, which is 17 of these records. Each read costs a fetch, and in a stage with event time also a question to the brokers about growth.
So round trips set the pace, while the engine thread was idle for a third of the time and the pool for large records was unused.

These are the means of 106 such reads in the trial, on four cores of which the brokers used two:

| step | time |
| --- | --- |
| fetching and unpacking | 61 ms |
| asking whether the topic has grown | 103 ms |
| until the next read is sent | 41 ms |

That makes 84 records a second.

**A wrong guess.** This page first blamed the small `cache-bytes`, and proposed to borrow other ranges' shares. The timed reads already had the full 1 MiB that any worker allows.

## Fix
A range that has run dry in a backlog of records of 8 KiB or more borrows a read of 4 MiB from the pool of [`InputBudget`](bug-L2-input-budget.md). It gets one loan for each answer that finds its queue empty,
so a range that is slow or stands still stops borrowing. All such loans of a worker are at most 8 MiB, and no range waits for one.

With the same seed and cores, 304bd8cc0 missed the three minutes, and the fixed build was at rest after 110 s and passed. That is one run of each.

Some ranges read as they did before: those that share a partition with another range of their worker, and those that find the 8 MiB lent out.

**Cost.** The least pool grows from 21 to 29 MiB, so that these loans take nothing from single large records. The default pool of 64 MiB is unchanged. Nothing depends on the number of workers or output partitions.

## Test
`LargeRecordBacklogTest` in the simulator, two cases in `InputBudgetTest` for the bound, and `promises/check.sh 8039 0 trials=backlog`.
