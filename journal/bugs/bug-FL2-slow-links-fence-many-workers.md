# FL2. When many links to the brokers are slow, workers are fenced in vain

**Fixed.** Rank 3, broken promise. No answer is wrong.

## How it showed
In [the run with 2 TB](../runs/the-fleet-on-separate-machines.md#under-load), round trips to 16 of 24 brokers were slow for two minutes, and so was a relay that uses no worker.
The job fenced 48 workers because each reached some broker late, 15 of them for the same broker. Each failover moved about 9 GiB, and the job's p99 was about twice the relay's.

## Cause
`PeerComparison` blamed a worker for a slow round trip if the controller's own to that broker was four times as fast. That is one witness, on another path.
`slow-workers-percent` limited how many were out together, but they came back after 9 s, and others took their places. And a failover was taken to be free:
most of those workers had waits of under a second, and lost 9 GiB for it.

## Fix
Workers are witnesses for each other (`SlowBrokers`), the harm is weighed against the failover (`FailoverCost`), and the job stops while leaving has not helped (`ReplacementBudget`).
See [the decision](../decisions/slow-workers.md#what-leaving-costs).

## Test
`SlowLinksTest` slows five of fourteen workers' links at a time, and spares the controller's. `CostlyFailoverTest` has the stalls that pass, and `SlowWorkersTest` the budget.
