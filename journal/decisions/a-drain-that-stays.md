# A drain that stays

## The problem
A worker that got SIGTERM [left after 15 s](disk-as-a-cache.md) if only files were left to send. Every miss of its successors then went to the store.
Each such miss also earns the copy 512 KiB, so the download ran at 200 MB/s beside them. That is a failover's cost, and an upgrade paid it for every worker.

## Options
| option | |
| --- | --- |
| Always stay until the state has landed | An idle job's rolling restart would be slow for nothing. Not built |
| Leave, and pace the download | Misses would take the store's time for minutes. Not built |
| **Stay while anybody asks for more than files** | Chosen. It still leaves 15 s before `--drain-timeout`, so that it exits with 0 |

To stay costs nothing on a spot machine, since one that is killed loses nothing. It does make a rolling restart under load slower: each step takes as long as a move.

## Figures
    ./tidewater bench moves --cases bills --bills 25 --steps drain --slow-s3 --page-cache 100 --workers 1 --peak 2 --partitions 4 \
      --meters 200000 --rate 15000 --jar plain-job.jar --generator com.kestrel.metering.History

A worker with 3.8 GB hands all of it to a spare. These are one run each on a busy host, with every answer right. Both have [the budget for copies](copies-in-idle-time.md).

| | leaving after 15 s | staying |
| --- | ---: | ---: |
| worst second's p99 in the first 15 s, ms | 838 | 825 |
| the same afterwards | 4,358 | 348 |
| reads of the store | 1,110 | 0 |
| the worker was gone after, s | 16 | 60 |
| all had landed after, s | 41 | 60 |

## What is left
**The first seconds still miss the promise here.** The spare takes a whole share at once, and has about 0.55 of a core for its engine's thread. In its first two seconds 23,000 events have 21,000 misses,
and it falls 0.7 s behind. It catches up slowly, since the benchmark's short deadline gives the copy its 15% after 3.6 s. By default that comes after 12.5 s.

The next step would be to flip one new owner's ranges one after another. Four ranges, each flipped once the last has its briefs, would have a quarter of the misses by calculation, and a quarter of the load on cold code.
An old owner could simply put off its release. But reads by key and the checks for late events take a range to be its new owner's from the grant, so it needs a change to plans. It is not built.
