# The baseline

Later versions are timed against commit `60a91baa6a78154e651ec848177c5d55cf22cf8f`, the first on which
`./tidewater bench everyday` kept the promise with every answer right.

Three runs of that command with its defaults: 100,000 meters with full history (4.8 GB), 75,000 events/s, 5 → 8 → 5 workers,
a quarter hour beginning one second into the growth. One otherwise idle virtual machine with 32 AMD EPYC cores ran
everything; the broker did not flush. Pairs are grow / shrink.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| added p99, ms | 49.4 / 15.5 | 73.8 / 51.0 | 87.9 / 17.2 |
| the same with no rescale, ms | 3.5 | 6.9 | 45.8 |
| steady p99, ms | 21.9 | 21.2 | 20.0 |
| longest latency, ms | 106 | 126 | 151 |
| new shares carried after, s | 0.24 / 0.08 | 0.18 / 0.08 | 0.28 / 0.26 |
| last byte moved and workers gone, s | 5.2 / 4.5 | 4.9 / 4.5 | 5.0 / 4.7 |
| first-touch fetches | 80,454 / 14,312 | 82,609 / 14,179 | 80,901 / 14,089 |
| commits by new owners before their state had landed | 5,888 / 5,576 | 6,053 / 5,516 | 6,077 / 5,626 |
| worker cores, steady | 1.64 | 1.50 | 1.30 |
| answers, all right | 15,880,147 | 15,880,135 | 15,880,116 |

**Added p99: 73.8 ms**, the median of the worse of grow and shrink. Run 3's control shows that the machine alone can
add nearly 50 ms to a worst second.
