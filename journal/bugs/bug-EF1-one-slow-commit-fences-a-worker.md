# EF1. A slightly late link can get its worker fenced at once

**Open.** No answer is wrong. It costs a failover, which would have come 10 s later.

## How it shows
In the simulator, a worker's link to Kafka becomes 200 ms late. At one of 13 moments, a commit then takes 1.1 s, and the worker is fenced after 1.6 s. At the others that takes 10 to 17 s. On d566e0a1f it took 11 to 20 s at each of 12 moments, so it may have come with the fixes after that commit.

## Cause
Given that wait, `SlowWorkers` is right to act. Why the commit takes five round trips is not traced.

## Test
`CostlyFailoverTest.alsoIfItBeginsAMomentEarlier` is expected to fail.
