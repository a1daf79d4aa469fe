# What an event costs after a growth: gates, families and the switch

## The problem
A job [follows its input](growing-inputs.md) to more partitions without moving keys. An event should then cost what it did before, new partitions should be able to have workers of their own, and the switch should add under 500 ms.
On crowded cores, 40 to 60 had added 843 to 2,286 ms, and an event then cost 1.44 times as much.

The switch now meets its aim. The cost has fallen but misses, and new partitions still get no workers of their own. [The manual](../../docs/benchmarks.md#a-growth-of-the-input) has the present figures and their command.

## What we had wrong
- **We blamed the double fetch.** But plans deal homes out in turn, so the benchmark's two workers had each partition to themselves by luck. The cost was in the gates.
- **1.44 was too kind.** Beside a control on quiet cores, `e981afc6` cost 1.64 to 1.80 times at 75,000 events a second, and 1.78 to 1.98 at 4,000.
- **The switch was never that slow.** On quiet cores that build added 229 to 306 ms, and 142 to 204 ms at the lower rate.

## Gates
A gate asked for metadata, a start and an end, and then had the old partition read at once. That read brought records for another range's gate, which asked in turn. So questions, reads and commits came several times a round.

| option | cost at 75,000 a second, against the control | p99 | verdict |
| --- | --- | --- | --- |
| As it was (`e981afc6`) | 1.64 to 1.80 | 70 ms | |
| Wait for the next round's read, ask once a step and for no start, and use loops for streams in each commit | 1.30 to 1.31 | 72 ms | the default. Its parts were not measured apart |
| The same, and open for good on an operator's word | 1.11 to 1.13 | 47 ms | `follow-input --all-producers-use` |
| Open for good after 20 minutes; not built | as the last | | a clock would decide a key's order |
| Open for each producer id that has used the new number; not built | | | it can still have a retry on its way to an old partition |

We take what is left for a cost of each round, which now has three queues for each range and half as many partitions again to fetch. That is why a low rate fares worse.
We did not measure a job that began on 60 partitions, or the draining of a backlog on quiet cores.

The word matters more on a large topic. Confirming an end takes two answers in a row that list the whole topic, and a worker leaves a millisecond for each ten partitions between two such questions to a broker.
By that arithmetic, events of a topic of 1,440 partitions wait up to 0.3 s. We did not run one.

## Families
A key's place in its range comes from another hash than its partition, so no cut of a range follows one new partition. [Moving keys](growing-inputs.md#why-keys-are-still-not-moved) is the only way to a worker for each, and is still unbuilt.
But homes and partitions that are equal modulo the greatest common divisor are closed among themselves, and a worker's ranges share their reads. So it is enough to keep such a family on one worker.

We could have shown the planner each family as one partition, but every cut, hot key and copy would have needed translating. `Families` swaps like parts of a finished plan instead, which took 19 ms for 320 workers.
These are the workers that fetch a partition, on average, in the plans of `FamiliesTest`:

| growth | plan | without swaps | with them | state moved |
| --- | --- | ---: | ---: | ---: |
| 40 to 60 | rebalance of 5 workers | 1.90 | 1.00 | 60% |
| | of 8 | 2.00 | 1.20 | 55% |
| | of 20 | 2.00 | 1.00 | 65% |
| | of 40 | 2.00 | 2.00 | none |
| | rescale from 5 to 8, after a rebalance | 1.55 | 1.25 | at most 0.5% more |
| 960 to 1,440 | rebalance of 200 | 2.00 | 1.17 | 58% |
| | rescale from 200 to 320, after a rebalance | 1.67 | 1.46 | at most 0.5% more |

The job does not rebalance by itself after a growth, since that moves over half its state. The search is greedy: for 20 workers, half would do. What a saved fetch gains in CPU time was not measured.

## The switch
This is one run on four crowded cores, which added 981 ms.

| from | to | ms |
| --- | --- | ---: |
| the announcement, just before Kafka is asked | the leader's plan | 310 |
| the plan | the last release | 120 |
| that | the first new epoch, which needs the starts logged | 180 |
| that | the last new epoch | 40 to 60 |

The rest was catching up. The JVM's log of another run showed why that is slow: loading `MergedInput` threw away 17 compiled methods, the path of every event among them, and some 130 classes and lambdas were loaded.
A worker now loads the main classes before it compiles anything, and each drill ends with a growth. In one crowded run each, that took the switch from 1,246 ms to 804.
On quiet cores it showed no gain beyond the spread, since the compiler has a core there.
