# An event's cost, against 47b3386f1
Old and new ran in turn, the older first, three times each, on a virtual AMD EPYC machine of 32 cores that ran nothing else. The loads of one comparison ran side by side, each on its own cores, under the newer build's benchmark.
Seeds were new, and **every answer was right**, but the patterns do not check theirs. Figures are in the order of the runs. [`bench/event-cost`](../../bench/event-cost) has each load's options.

## With all the work on speed
New is `440d74830`. **Draining and failovers are no slower, and an event that misses the cache costs a fifth less.** The host withheld 8 processor-seconds in the second new run, and about 1 in the others.

    bench/event-cost TREE bundled plain failover misses

| | 47b3386f1 | 440d74830 |
| --- | --- | --- |
| the bundled job, draining, µs an event | 6.6; 6.8; 6.6 | 6.4; 6.6; 6.0 |
| at 15,000 events/s | 16.5; 18.0; 19.1 | 18.6; 17.0; 18.9 |
| the plain job, draining | 8.3; 7.5; 7.9 | 8.1; 8.2; 7.9 |
| at 15,000 events/s | 17.8; 18.8; 18.7 | **20.6; 18.9; 20.1** |
| misses on a fast clock | 52.0; 54.9; 53.2 | 44.8; 41.8; 41.7 |
| misses under bursts | 30.6; 31.4; 28.9 | 25.8; 24.8; 23.2 |
| the longest wait after a kill, ms | 599; 670; 559 | 609; 542; 492 |

The killed worker was one of three, which had 100,000 meters with a week of history and took 45,000 events a second.

The plain job seemed 7% dearer at the steady rate, and we suspected [the collector's new options](../decisions/the-jvms-share.md). So we held the rate for 50 s instead of 25, ran that job twice, and a third time with the `conf/worker.options` of 47b3386f1.
The host withheld 10 processor-seconds in the second new run, which is the worst in every row, and at most 2 in the others.

| µs an event | draining: 47b3386f1 | 440d74830 | at 15,000 events/s: 47b3386f1 | 440d74830 |
| --- | --- | --- | --- | --- |
| the bundled job | 6.8; 7.3; 7.6 | 6.1; 7.6; 6.9 | 16.8; 16.4; 17.8 | 16.3; 18.9; 16.5 |
| the plain job | 8.7; 9.0; 9.4 | 7.8; 9.0; 8.2 | 18.2; 18.7; 18.5 | 17.5; 20.1; 17.7 |
| the same again | 8.7; 9.6; 9.3 | 8.4; 9.2; 8.3 | 18.1; 18.3; 19.7 | 17.1; 19.6; 17.5 |
| the same with the old options | 8.4; 9.5; 10.4 | 9.1; 9.7; 9.1 | 18.0; 18.3; 19.0 | 17.9; 20.6; 18.3 |
| with `--accounts` | 15.9; 18.2; 17.4 | 15.5; 18.0; 15.6 | 30.1; 29.6; 31.8 | 29.1; 35.1; 30.9 |

**The 7% did not repeat, and the suspicion was wrong.** By the medians the new build was now 4% cheaper, and in each run it cost more with the old options than with its own. We take the steady rate to be unchanged.
[The benchmarks](../../docs/benchmarks.md#the-cost-of-an-event) have these longer runs. Their earlier table, of `b45f594d4` on eight cores with files in memory, is in [the figures of 0.3.0](figures-of-0.3.0.md#the-cost-of-an-event).

## After the fixes of wrong answers
New is `367eede87`, and the old tree was given its `bench/patterns`. All 32 cores were in use. The host withheld 12, 1 and 13 processor-seconds in the old runs, and 7, 0 and 0 in the new.

    bench/event-cost TREE bundled plain accounts value,tumbling,processing-timer event-timer,sliding re-keyed,table-join \
      re-keyed-json,broadcast-join re-keyed-join,session as-of-join,time-order interval-join

| µs an event | 47b3386f1 | 367eede87 |
| --- | --- | --- |
| the bundled job, draining | 7.5; 6.2; 7.4 | 7.1; 6.7; 6.6 |
| at 15,000 events/s | 17.6; 18.1; 17.4 | 17.2; 16.3; 16.3 |
| the plain job, draining | 8.9; 7.0; 9.2 | 9.1; 7.7; 7.7 |
| at 15,000 events/s | 18.5; 17.3; 18.6 | 20.0; 17.4; 17.6 |
| with `--accounts`, draining | 18.2; 14.1; 17.3 | 16.4; 15.3; 14.2 |
| at 15,000 events/s | 32.7; 30.8; 31.4 | 32.2; 29.9; 29.4 |
| `value` | 3.5; 3.2; 4.0 | 3.7; 3.3; 4.1 |
| `event-timer` | 24.4; 23.3; 23.7 | 24.9; 18.8; 23.9 |
| `processing-timer` | 12.5; 13.5; 14.0 | 14.4; 15.2; 12.7 |
| `tumbling` | 10.8; 9.5; 9.0 | 8.8; 5.9; 7.9 |
| `sliding` | 19.0; 18.8; 19.7 | 22.4; 19.5; 16.9 |
| `session` | 21.0; 23.2; 25.4 | 22.9; 17.0; 19.9 |
| `time-order` | 19.4; 19.9; 19.8 | 23.2; 19.4; 18.3 |
| `re-keyed` | 6.3; 5.7; 6.8 | 7.1; 5.6; 6.9 |
| `re-keyed-json` | 12.1; 11.2; 12.3 | 12.7; 11.4; 12.5 |
| `re-keyed-join` | 10.5; 9.6; 9.9 | 10.3; 9.3; 9.9 |
| `table-join` | 10.5; 9.2; 9.7 | 11.9; 6.9; 7.3 |
| `as-of-join` | 41.6; 32.1; 39.2 | 36.3; 30.0; 31.7 |
| `interval-join` | 61.8; 59.7; 64.0 | 70.7; 55.4; 62.5 |
| `broadcast-join` | 9.1; 8.3; 9.0 | 9.4; 7.0; 9.3 |

The host favoured the new build, so these runs could hide a cost of up to a tenth. The patterns keep Kafka in memory, in one partition, and their tables hardly change. Joins of two tables are newer than 47b3386f1, and were left out.

## After the first work on misses and moves
New is `5445afdfe` with [the changes to timers](../decisions/the-ordinary-event.md#timers). The host withheld at most 2 processor-seconds in a run. Here `misses` had only four cores, and its load was not kept off the worker's.

    bench/event-cost TREE bundled plain failover misses

| | 47b3386f1 | new |
| --- | --- | --- |
| the bundled job, draining, µs an event | 7.0; 6.9; 6.9 | 6.7; 6.7; 6.3 |
| at 15,000 events/s | 18.6; 18.3; 17.1 | 19.2; 17.5; 18.3 |
| the plain job, draining | 8.7; 8.1; 8.5 | 8.4; 8.1; 7.8 |
| at 15,000 events/s | 19.5; 18.8; 18.9 | 18.6; 18.8; 21.2 |
| misses on a fast clock | 49.1; 54.3; 58.5 | 41.7; 42.9; 39.9 |
| misses under bursts | 29.5; 30.1; 27.5 | 24.4; 25.3; 25.6 |
| the longest wait after a kill, ms | 676; 684; 555 | 578; 490; 532 |
