# K46. The promise of 500 ms was missed in recorded runs, and at 2 TB

**Open.** Rank 3, broken promise. A rescale may add more than 500 ms to p99. On two-core workers [a shrink has added up to 3.3 s](../../docs/benchmarks.md#rescales), when a worker was short of processor time or in a billing run. A grow stays nearer to the limit. Leave cores and bandwidth to spare, and measure your own job at its size.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
[The benchmarks](../runs/earlier-benchmarks.md) record the misses at 10 GB a worker, on clusters whose network stalled. The 1,098 ms are from one of two runs of an earlier build on separate machines.
A billing run on slow machines took seconds, and a pacer that has since been taken out added up to 976 ms. The runs with hundreds of workers had about 20 GB of state in all.
The figures are of the metering job. A burst of timers, or a job with several stages, has no measured bound.

## Cause
It is not known to be one thing. The worst run at 10 GB coincided with a stall of the network, but not every miss has been explained.

## Fix
[Nine runs on separate machines](../runs/hard-moves-on-separate-machines.md) found and mended many causes, and [the latest run with 2 TB](../../docs/scale.md) kept the limit.
What is left comes in the first seconds of a move, on a worker that has its own load as well as the misses of its new ranges. The next step is to compare shrinks with and without turns, on the same machines.

## Test
There is none, and no test in CI can show it. The misses needed separate machines with 10 GB a worker, and came only in some runs. CI shares one machine among several tests,
so a limit on latency there would measure the neighbours, and simulated time says nothing of real disks, networks or collectors.
`EverydayIT` checks only that the benchmark runs, reports its latency and gets right answers.
