# Hard moves on separate machines

**The question.** On one machine, a burst of late readings in a move fell from 7 s over its control to 0.2 s once fetches were rehearsed
and batched. That machine has no real network, a tenth of the state, and a host that withholds CPU. Does the gain hold at 10 GB a worker on
two cores each, with a job written from the docs? What is the next bottleneck there?

**The smallest cluster that answers it** is one fortieth of the fleet: 8 workers of 2 cores, 3 brokers, 6 stores (for their disks), a
controller and a loader. A case takes about seven minutes, so two such fleets run side by side, each with its own cases.

## First run
The plain job on `828bf9d5`, with only the rehearsed fetches. One run each; the figure is the p99 of the worst second, in ms.

| case | no rescale | grow 5 → 8 | shrink 8 → 5 |
| --- | ---: | ---: | ---: |
| public | 184 | 2,251 | 1,493 |
| orders | 241 | 13,681 | 4,309 |
| bills | 14,017 | | |

Each new owner had both cores full for up to ten seconds. So the next question is what it spends them on, with the new pacer, warm-up
and working sets in place and a profiler on every worker.
