# BX1. During a stall, a failover read tens of megabytes of journal that were long out of date

**Fixed.** Rank 3, outage. No answer was wrong.

## How it showed
The case of [CM3](bug-CM3-commit-too-large-for-a-quota.md) still failed at times after that fix. One output partition is offline with 8,400 results of 1 kB waiting, and another gets 100,000.
After 40 quiet seconds the worker dies, under a read quota of 500 KB/s. On 304bd8cc0 its ranges were down for 86 s, and the last result came 99 s after the broker's return. The case allows 100 s.

## Cause
The waiting results hold the recovery point until a commit carries them. That was due only by bytes: after 32 MiB, or eight times the backlog if that is more.
So a job that fell quiet just short of that kept up to nine backlogs behind its recovery point for the whole stall. The controller must read all of it before any range goes on.

**A wrong guess.** CM3's page blamed the case for sending more load than before. But that load was published and 40 s old, and no failover should need it.

## Fix
A carry is also due by age, as a snapshot is. Once the recovery point has stood still for `snapshot-age`, twice the backlog is enough, and at least `commit-bytes`.
In one run of the unchanged case, the last result came 11 s after the broker's return.

A worker that dies within `snapshot-age` of a burst still leaves up to nine backlogs to read.

**Cost.** Nothing without a stall, and nothing while a stalled job is quiet. Otherwise a worker may write its backlog again once in each `snapshot-age`, which adds at most half to its journal.
That is at most 14 MiB in 30 s for each worker, or 150 MiB/s if all of 320 workers have full backlogs. The number of output partitions does not matter.

## Test
`StuckOutputTest.aFailoverLongAfterABurstDoesNotReadTheBurstAgain`.
