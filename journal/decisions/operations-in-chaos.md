# Operations in the fault check, and Kafka 3.9

## The problem
Release 0.1 passed every run of `tidewater chaos`. It then gave wrong answers when it met a re-created input, a purged output or a store
that had lost its objects. The check's Kafka and store only ever went away and came back, and it knew one version of Kafka.

## Running an older Kafka
| option | |
| --- | --- |
| Kafka's own scripts, on a second JDK | Another download and another way to start a broker, for every machine that runs the tests. |
| **Our `Broker` class on 3.9.2's jars** | Chosen. One small pom outside the build lists the jars. |

We expected 3.9 to need JDK 17. Version 3.9.2 runs on 25. Its voters cannot join a quorum by themselves, so there the quorum is fixed, and no test
empties a broker's disk. One contract test failed on it: before 4.0 a broker takes a timestamp from any time in the future. The test now sets the limit.

## Checking a job that is meant to lose something
The oracle replays the input, and a remedy skips some of it. The checker knows what it deleted, and could have left that out of the oracle.
Instead it reads the offsets from what the command printed. A command that skips more than it said then fails P1, and so does one that skips less.
Repeats are treated alike: they are counted against the number that `resume-output` gave.

A re-created or grown topic reuses offsets, and every check assumes that they rise. Rather than teach each check about that,
the clients renumber what they record. See `Numbering`.

## Does 0.1 fail?
Each operation had one short run of this checker, as it was then, on the engine of 0.1.0 and Kafka 4.4. The first three rows share a run.

| operation | what the checker found |
| --- | --- |
| `wrong-store` | The worker was admitted. |
| `frozen-store` | The status never named the store, and called the job healthy after 36 s without a result (P14). |
| `lost-objects` | The runs were not uploaded again, and after the restart the job never caught up. |
| `recreated-input` | The job stayed healthy, and 226 results were wrong. |
| `forgotten-output` | The job stayed healthy, and published 6 records twice. |
| `purged-output`, `expired-output` | A failover never ended. |
| `small-batches`, `huge-record` | Outputs stopped with `MESSAGE_TOO_LARGE`. |
| `default-compaction` | The shop job stopped, since a compacted topic refuses watermarks, which have no key. |
| `slow-follower` | One partition gave no result in 40 s. |
| `compacted-output`, `quota`, `deposed-broker` | **Nothing**, though 0.1 is known to go wrong under each. |
| `reassignment`, `trimmed-input` | Nothing, as expected. |

The other three were not run on 0.1, which has no way out of them.

Four ways of aiming `deposed-broker` at savepoints all missed 0.1's incomplete savepoint. We do not know why. It may be that the later stage
catches up while a job of eight stages is being cut. `DeposedLeaderIT` and the simulator are the evidence for that fix, and this check is not.

## The first full runs
These had every operation, 500 meters or customers, three partitions and up to three workers, on a 32-core machine whose load average was 50 to 140.

| job | Kafka | seed | events/s | result |
| --- | --- | --- | --- | --- |
| metering | 3.9.2 | 1 | 300 | Passed. `resume-output` said that 51 records might repeat, and 44 did. |
| shop | 4.4.0 | 2 | 150 | Passed, with 12 savepoints. An earlier run of this seed waited for a block that was not due: see below. |
| metering | 4.4.0 | 3 | 300 | Spoiled twice by the checker. First it crashed on a dead letter with no value. Then it deleted a run whose local copy a storm had damaged; the job blocked and named the run. That run was stopped, and not judged. |
| shop | 3.9.2 | 4 | 150 | **Failed** under `slow-follower`. Later a broker paused the job for 189 s over a quota that had been lifted, so the three operations after that were left out. At the end the store held 3.27 MB against a limit of 3, and the heir had not caught up after 120 s. |

The failure is [explained now](../runs/shop-failures.md). One worker had all 24 ranges, and each commit took seconds. The first stage went on at a fifth of the input's rate, but the interval
join gave under ten results in ten seconds, and its event time stood still for 140 s. It went on when the follower was quick again. Our guess is
that the few bytes which such commits carry are not shared fairly among ranges.

The checker now gives workers fresh copies before the store loses its runs. It also sizes the quota by the load.
Two short runs followed, with only `quota`, `lost-objects` and `doubled-partitions`, at a load average of 200. Metering on 4.4 passed. The shop on 3.9
**failed**: it had not caught up 120 s after its storm, and the status named the interval join's ranges.

## Later runs
| job | Kafka | seed | build | machine | result |
| --- | --- | --- | --- | --- | --- |
| metering | 4.4.0 | 3 | `53308ba` | 8 idle cores | Passed. |
| shop | 3.9.2 | 4 | `53308ba` | 8 idle cores | Passed. A short run on three cores passed too, so the interval join's failure above was not reproduced then. |
| metering | 3.9.2 | 1 | `241617f` | 8 idle cores | Passed. |
| metering, and shop | 4.4.0, and 3.9.2 | 3, and 4 | `241617f` | 8 idle cores | Both **failed**: after a purge the job blocked and asked for `resume-output`, which the checker did not give. See [changed-tests.md](../runs/changed-tests.md#milder-than-it-was). |
| metering | 4.4.0 | 3 | `615cb23` | 32 busy cores | **Failed**: the checker now gave it, and found that `resume-output --partition` had never worked. |
| shop | 3.9.2 | 4 | `615cb23` | 32 busy cores | **Failed** in `lost-objects`. One run was still missing when the checker wiped every disk. The job named it, and gave no wrong answer. Earlier in the run it had also said "healthy" while a partition had given no result for 52 s. |
| metering | 4.4.0 | 3 | `5ce9154` | 32 busy cores | Passed, with one resend after the storm. |

In `lost-objects`, we thought that the run was too new for the checker to wait for it. That was wrong: [the engine was at fault](../runs/shop-failures.md), there and in the status.

## Wrong guesses
- **A plain kill would leave batches in doubt.** At a few hundred events a second it mostly leaves one, which Kafka recognises when it is resent.
  So 0.1 first passed all three losses of output. Now the workers hear nothing from the outputs' leader for their last second.
  For the same reason `forgotten-output` once waited for a block that rightly never came.
- **A fetch quota would put a later stage behind.** It did, and then no savepoint could be cut at all. The shop job now has an item that is slow to process.
- **Kafka ignored the lifting of a quota.** A job stayed throttled for minutes, and we blamed the brokers. The likelier cause was ours: the request that set
  the quota went to the deposed broker, which can pass it on once it is back, after the quota has been lifted.
- **A follower that waits 2.4 s for its fetches to fill is a slow follower.** Release 0.1 got through that. Its fetches now go through a relay that delays them.

The checker's own producer gives up after 20 s, so with a slow follower some thousands of its sends end with an unknown outcome. The checks allow either.
