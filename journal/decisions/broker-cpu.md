# The brokers' CPU with three replicas

## The problem
Every earlier figure for brokers was of one broker. With three replicas, three brokers take about 60 µs for a metering event, which is over three times what its worker takes.
We expected much of that to be zstd, since a leader unpacks each batch to check it. That was wrong. In a profile of one broker, less its compiler, checking batches was 1%, and all of handling produce requests 7%.
Serving fetches, most of them its followers', was 16%, its own fetching as a follower 25%, and its network thread 19%. So brokers pay for rounds of replication, and each write that arrives alone starts one.

## How it was measured
`bench/broker-cpu` runs four workers with three partitions each, at 60,000 events/s. It reads the brokers' CPU time with the job running, and again with its processes stopped while the senders go on.
The difference is our share. It includes the benchmark's reader of the outputs.

These ran at the same time, on ten cores each, three times, at `61c17288`. The first round was cut off before its answers were checked. In the others every answer was right.

| | all the brokers' CPU, µs an event | our share | the worst second's p99 out of five, ms |
| --- | --- | --- | --- |
| each worker keeps its own 25 ms | 71.7, 67.5, 68.6 | 27.5, 21.7, 22.5 | 52, 49, 50 |
| **all begin their rounds at multiples of 25 ms of the time of day** | 66.9, 63.4, 66.5 | 23.3, 16.7, 17.4 | 56, 50, 54 |
| `commit-interval=50ms` | 62.1, 58.4, 60.3 | 15.9, 10.3, 12.6 | 79, 79, 89 |

## The decision
Aligned rounds cut our share by a fifth for up to 5 ms of p99, and are the default. The longer interval halves it for 30 ms, and is left to the operator.
Clocks that disagree lose only the saving. A job with a `keyBy` is not aligned, since what one stage sends would always just miss the next stage's round.

[The benchmarks](../../docs/benchmarks.md#the-cost-of-an-event) compare the result with `f82a90be`, on another machine. Our share was 10.6, 9.9 and 10.8 µs against 15.2, 15.2 and 18.5.
**The totals did not differ**, because the senders' part came out higher in two of our three runs, and we do not know why. So that comparison is weaker evidence than the table above.
The worst second's p99 was 99, 44 and 44 ms against 67, 43 and 44. The host withheld about a tenth of its time in the first pair.

## Not done
- Only four workers with 12 partitions were measured. On paper, 320 aligned workers would send each of 24 brokers 40 fetches, 13 commits and 40 outputs in three bursts, with under 1 MB in all.
  At our share of 17 µs an event that is 53 ms of CPU, or about 7 ms of queueing on eight cores. It would save little, since a broker with 2,000 writes a second already copies several in each fetch.
  So only jobs with up to 64 partitions are aligned.
- The simulator's loops have no phase, so its rounds are not aligned. `ReadRoundsTest` and every test with real processes cover it.
- A commit writes to each broker that leads one of its output partitions. Placing ranges by those leaders would make that two writes in place of four here. It would compete with placing them by load and by bytes, and was not built.
