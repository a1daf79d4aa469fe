# A `keyBy` at 320 workers

**Problem.** Each commit published to every partition between stages for which it had a record, and marks went to all of them. An outside test of 9d552cb60 counted 1.5 million batches a second
at 320 workers and 3 million events a second, and 98,000 for a nearly idle job with event time. A small batch cost real brokers 220 to 370 µs with its replicas.

`simulate --fleet N --rekeyed SHAPE --rate R` counts batches and checks every result. Its brokers and workers take no time to compute. `bench --accounts` is the job on real processes.

## Why a window was late at 48 partitions
The same test saw a window's result 0.6 s after it was due with 48 partitions, and 0.15 s with 6. Most of that is the input's own doing. A watermark passes a time only once every input partition has had a later record.
With R records a second spread evenly over P partitions, the slowest takes (P / R)(1 + 1/2 + … + 1/P). That job joined a table with 500 changes a second, which gives 0.43 s at 48 partitions and 0.03 s at 6.

| partitions and workers | records a second | median after the window's end | after the last partition had passed it |
| --- | --- | --- | --- |
| 6 | 500 | 51 and 56 ms | 28 and 26 ms |
| 48 | 500 | 392 and 481 ms | 33 and 33 ms |
| 6 | 6,000 | 41 and 42 ms | 40 and 41 ms |
| 48 | 6,000 | 104 and 110 ms | 75 and 76 ms |

These are two stretches of one simulated run each, before any change. No engine can close such a window sooner without guessing. Our guess had been the rounds of marks, which take a millisecond for each partition. They explain the last row only.
