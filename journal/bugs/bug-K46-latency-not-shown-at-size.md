# K46. The promise of 500 ms was missed in recorded runs, and at 2 TB

**Open.** Rank 3, broken promise. A rescale may add more than 500 ms to p99: earlier builds added a median of 773 ms in one set of runs and 1,197 ms at worst with 10 GB a worker, and 1,098 ms when orders overtook each other, and [the one run with 2 TB](../runs/the-fleet-on-separate-machines.md#under-load) added 4.5 s in its grow. Leave cores and bandwidth to spare, let one rescale end before the next, and measure your own job at its size.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
[The benchmarks](../runs/earlier-benchmarks.md) record the misses at 10 GB a worker, on clusters whose network stalled. The 1,098 ms are from one of two runs of an earlier build on separate machines.
A billing run on slow machines took seconds, and a pacer that has since been taken out added up to 976 ms. The runs with hundreds of workers had about 20 GB of state in all.
The figures are of the metering job. A burst of timers, or a job with several stages, has no measured bound.

## Cause
It is not known to be one thing. The worst run at 10 GB coincided with a stall of the network, but not every miss has been explained.

## Fix
Nothing has been tried, because no miss has been reproduced without a fault. On one quiet machine, commit 6bfbb9f kept the promise under five uneven loads, with about 1 GB a worker.
[Later builds](../runs/hard-moves-on-separate-machines.md) keep it at 10 GB on the public load. The next step is to find why a few ranges stood still in the grow at 2 TB.

## Test
There is none, and no test in CI can show it. The misses needed separate machines with 10 GB a worker, and came only in some runs. CI shares one machine among several tests,
so a limit on latency there would measure the neighbours, and simulated time says nothing of real disks, networks or collectors.
`EverydayIT` checks only that the benchmark runs, reports its latency and gets right answers.
