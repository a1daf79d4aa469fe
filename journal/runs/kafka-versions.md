# Runs on each version of Kafka

| | 3.9.2 | 4.4.0 |
| --- | --- | --- |
| in every run of the tests | the log's contract, and a short `chaos` with five operations | all other tests, and a short `chaos` with two operations |
| the other tests of the Kafka adapter | run once; two cannot be run, for [the limits of 3.9](../../docs/guarantees.md#kafka-versions) | in every run |
| `chaos --operations`, metering | four runs, of which three passed, the last among them | six runs, of which three passed, the last among them |
| `chaos --operations`, shop | twelve runs, of which four passed, the last among them | five runs, of which four passed, the last among them |
| `--disasters`, `--tls`, the benchmarks | not run | run |

The counts of runs are of builds between release 0.1 and `6bfbb9f`; [later runs](promise-checks.md) are listed with their builds.
The journal has [the first of those runs](../decisions/operations-in-chaos.md#the-first-full-runs) and [the later ones](shop-failures.md), with what is known of each failure. None found a wrong answer.
The last two failures on 3.9.2 were of [small batches behind a slow follower](shop-failures.md#small-batches-behind-a-slow-follower). The engine was changed for them, and the check was not.
The metering run that passed since then had few results due under its slow follower, so that case was also set up by hand: the old build failed it, and the new one passed.
