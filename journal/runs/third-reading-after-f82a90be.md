# A third reading of the changes since `f82a90be`

A tester who wrote none of these changes tried to break what [the second reading](second-reading-after-f82a90be.md) had left out, and then the features that followed, most of them before they were merged. Everything ran on four cores, so no time here is a measurement.

## Failed runs
| run | what happened | outcome |
| --- | --- | --- |
| On `0be9cb75`, a job `shop` started from a savepoint of `shop-v2` and took one of its own. The first was detached and deleted | The second had lost its files | Fixed, as [P2](../bugs/bug-P2-pool-of-a-longer-name.md) |
| `promises/check.sh 5102 0` on `0be9cb75`, with all five new traps and `RATE=300` | PR16 and PR41 failed after the first trap: three workers were still up to 1,536 events behind. All 117,465 events were right | Too much for four cores, on which the check needs seven: the load average was over 110, and filling alone took 122 s. Three quarters of the state was only in the store. The run was not repeated on more cores |
| An input grew from 4 to 6 to 12 partitions within a second, while the workers were paused for two. On `b2b1f010`, before growth was merged | The job went on by itself, and called itself healthy. It rejected 33 sound events that a producer had sent by 6 | Fixed: it now asks first. The same trial then gave 12,400 of 12,400 |
| An input grew to 12 partitions under a job that shows its offsets in a consumer group | The group showed 11,809 for a partition that ended at 4,471, and lacked the new partitions. All results were right | A range's offset had become the sum over its partitions. Fixed: after a growth and a change of the graph, the group showed the end of each of six partitions |
| The cluster's own controller was killed while `upgrade` changed the graph, twice. On `5524837f`, before that was merged | The graph changed, but the command then stopped the only controller left, and hung. All results were right | Fixed. The same kill, with a growth of the input just after it, then gave 13,520 of 13,520 |
| `simulate --from 92000 --seeds 60` on `cf74e287` | Seeds 92013 and 92059 failed P1: a key counted one event more than was sent | The workload was out of date. Its last step grows the input and sends records that its oracle does not note, since the job used to block. It now keeps the job from following |

Two trials of growth gave no verdict, since the tester's own consumer could not read zstd. The trial of graph changes ran out of time in its last step, and was judged from its topics.
In the first trial with idle partitions, seven windows were still open when it looked, which was within the 20 s that a new owner waits.

## Found by reading
- **A commit in parts** could count although a lost tail had put a fence in the place of its first part. The writer now looks for every part after a retry or a silence.
- **With `steppingAtMost`,** a very old second record of a partition would have held the watermark back for good. It now takes a third record if the first two disagree.

## Runs that passed
| run | |
| --- | --- |
| `chaos --seed 77001` on `0be9cb75`, as in the second reading | 106,873 events, 20 faults, and P7 held. It caught up after 118 of the 120 s that are allowed, while tests ran on the same cores |
| `promises/check.sh 5103 0` on `0be9cb75`, with all five new traps, `RATE=150` and `SHRINK=4` | 61,609 events, 39 faults and 47 orders. Results went on through both outages of the store. One worker left its files to the store 16.6 s after SIGTERM. The schedule expired 12 savepoints, but the check completed only one of its own, so it deleted no base during a copy |
| The fix of O4, in the simulator | A successor was killed or paused at 15 moments from 0 to 1.2 s after its hold ended, in four ways. Nothing came twice. Where the output had also lost its evidence, a skip cost one result at most |
| `promises/check.sh 5104 70`, with flat keys, filters of entries and broadcast tables, `RATE=150` and `SHRINK=3` | 39,912 events, and a second job from a savepoint |
| `promises/check.sh 5106 0 coming-home,small-disks`, with growth, graph changes and reads from files that are half copied, `RATE=150` and `SHRINK=4` | 18,964 events, 11 faults and 29 orders |
| `simulate`, from seed 91000 | 16 of `SAVED_LEDGER` and 8 of `STOPPED_LEDGER` |

These trials ran a job of the tester's own under `tidewater up`, with one broker. Stock Java producers numbered each key's events, and every result had to come once and in order.

| trial | faults | events, all right |
| --- | --- | ---: |
| An input grew from 4 to 6, 12 and 14 partitions. One producer learnt that at once, one 12 s late, and one used transactions and aborted some. A second job started from a savepoint in between | kills, a pause, a split, a merge and rescales | 40,960 |
| A stage was put in front of a kept one, another was added beside it, both were dropped, and both were added again | an old worker or the controller was killed during each change | 63,720 |
| Each event named the version of a broadcast table that it must see at least, and went into a window with early results and corrections. The input grew twice, and the graph changed in between | kills of workers and the controller, a pause, a split and rescales | 40,410, and 361 windows |
| Commits of over 2.5 MB went into a journal that takes 1 MB | kills of workers, the controller and the broker, and a pause | 8,360 |
| Each event added ten random ids to a map, and looked up old, removed and new ones, with 21 MiB of state and caches of 4 MiB | kills, a lost disk, a split and rescales that overtook each other | 14,175 |

Not tried: schema registries, Kafka Connect, logins, `--start`, mirrors, erasure, reads from followers, and the trimming of topics between stages. No savepoint was copied to a second store.

## Tests that had changed
| test | verdict |
| --- | --- |
| `ChangedCodecTest` | Stricter. Its case of a codec that reads a setting was expected to fail. It moved to `CodecExamplesTest`, where it passes on a running job |
| `KafkaLossesTest` | As strict. A controller that cannot recover gives no status, and the test counts that as a problem |
| `TimeUnderFaultsTest` | Narrower, since K10's test had gained `steppingAtMost`. No reader can mend the case without a step, and a new test now states what happens there |
| `ReturningLeaderTest` | As strict. Its assertions are the same, and it still catches `trust-a-later-leaders-floor` |
| `BlockedJobIT` | Stricter. It waits for the command, and demands that it succeeds |
| `StoredStateTest` | As strict. It fails bulk reads as well, which the scrubber now uses |
| `DeadMachinesTest` | It has two new cases for a leader that was itself paused, each with a planted bug |
| The tests that changed for growing inputs and for a partition's first record | Sound. Four keep the old behaviour under `--ask-on-growth`, and the others now demand the right answer |
| `HostedKafkaIT` | As strict. It kills the worker that was active first, where it had assumed which that was |
| `LedgerSimulation` | As strict. It turns following off, and still demands the block |
| `LocalClusterBugsIT` and `CompatibilityTest` | As strict. Each still demands a refusal, now that an upgrade may add a stage or a first timer |
| `CompactedInputTest` | As strict. Its gap is one offset, so that no fetch can end inside it |
| `SimulationTest` and `ServiceOutageTest` | As strict. About one seed in a thousand reached `FAILED_CALL_RETRIED_EARLY`, so a script must now reach it |
| A case of `PlannerTest` in place of `ReturnUnderBacklogTest` | **Weaker**, so the test was written again with less state. It fails without the order of plans or `takeBack`, but not without `mayLevel` |
