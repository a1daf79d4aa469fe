# RC3. A backlog of large records in one partition took over three minutes

**Open.** Rank 3, outage. No answer was wrong.

## How it showed
Seed 8039 of [the release checks of 0.2](../runs/promise-checks.md#the-release-checks-of-02) failed PR16 and PR41. The trial `backlog` puts 20,000 records of 60 kB into one partition, compressed with zstd.
Their range advanced without a gap, at about 90 records or 5 MB a second. After three minutes it had about a minute's work left, and `status` said that it was behind.

## Cause
The worker's log puts about 90% of the range's wait down to `commit` and `input`, and both mean that its queue was empty. The engine thread ran for 14% of the time, and was idle for nearly half. So the reads set the pace.

The check's `cache-bytes=12MiB` leaves a worker the least memory for input, and [`InputBudget`](bug-L2-input-budget.md) shares that equally among its 14 ranges, whether they need it or not.
A read may then return 0.86 MiB, which is about 15 of these records, and a range has one read in flight. It follows that about six reads a second were made. The brokers used two of the run's four cores meanwhile.
Where a read's time went was not measured.

The trial was then run alone on this build and on `f82a90be`, side by side on four cores each. In the same minute, the range advanced by 88 records a second on this build and by 105 on that one.
Both missed the three minutes, so the slowness is not new. Each build ran its own version of the check and its job, so one pair cannot say whether the difference is real.

## Design for a fix
Time such a read first. A range that is behind could also borrow the shares that other ranges do not use.

## Test
None is marked as expected to fail, since the failure depends on the machine's speed. `promises/check.sh SEED 0 trials=backlog` makes the backlog.
