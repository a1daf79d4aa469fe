# K46. The promise of 500 ms was missed in recorded runs, and at 2 TB

**Open.** Rank 3, broken promise. A rescale may add more than 500 ms to p99. On two-core workers [a rescale has added up to 27 s](../../docs/benchmarks.md#rescales) under bills or bursts, mostly when a worker was short of processor time. It has added up to 149 s when nearly every reading opened a new quarter hour. A grow soon after a start has added 1 s on one core. A drain on SIGTERM to a cold spare has added 1.5 s. Leave cores and bandwidth to spare, and measure your own job at its size.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
[The benchmarks](../runs/earlier-benchmarks.md) record the misses at 10 GB a worker, on clusters whose network stalled. The 1,098 ms are from one of two runs of an earlier build on separate machines.
A billing run on slow machines took seconds, and a pacer that has since been taken out added up to 976 ms. The runs with hundreds of workers had about 20 GB of state in all.
The figures are of the metering job. A burst of timers, or a job with several stages, has no measured bound.

## Cause
It is not known to be one thing. The worst run at 10 GB coincided with a stall of the network, but not every miss has been explained.

## Fix
[Nine runs on separate machines](../runs/hard-moves-on-separate-machines.md) found and mended many causes, and one run with 2 TB kept the limit. [The latest](../runs/where-the-time-goes.md#the-whole-fleet), on busier hosts, did not.
What is left comes on a worker that has its own load as well as the misses of its new ranges. [Its threads were measured](../runs/where-the-time-goes.md#what-stands-in-the-way).

Turns were the suspect. [A comparison on one machine](../runs/with-and-without-turns.md) missed the limit as often with them as without, and found no single defect. Its misses, of up to 1,153 ms, all came in a job's first grow or shrink.
[The benchmark](../decisions/hard-benchmark.md#predicting-the-first-seconds) now shows such misses on one machine, and a drain on SIGTERM added 686 ms in it.
Profiles put a grow's first second down to misses, cold code and briefs. Spares now [warm up their Kafka client](../decisions/cold-workers.md#the-kafka-adapter).
Copies now [take only idle time, or a small fixed share](../decisions/copies-in-idle-time.md), and a stopping worker [stays while events fetch from it](../decisions/a-drain-that-stays.md).
[A miss in a move](../decisions/a-miss-in-a-move.md) has since become cheaper, and a receiver shares its first delay among all its ranges.
At one worker's true share, [a move now costs a worker a sixth to a quarter less](../runs/the-cost-of-a-miss.md#after), but only 7 of 24 hard rescales kept the limit on noisy hosts. That page lists [what stands in the way](../runs/the-cost-of-a-miss.md#what-stands-in-the-way).

## Test
`BusyShrinkTest.soDoesOneThatLeavesThemAFifthOfTheirTime` is expected to fail. In the simulator, eight workers shrink to five that are 80% busy with bills, and a fetch costs each end as much as a bill.
The longest wait is about 1.2 s, against 0.35 s once all has landed. The same shrink keeps the limit if it leaves them half busy.
The test sets those costs itself, so it shows the overload of a new owner, and would not see a cheaper fetch or a real collector.
`EverydayIT` checks only that the benchmark runs, reports its latency and gets right answers.
