# Planted bugs

Clean seeds say little unless the simulator can fail. So `PlantedBugsIT` breaks one safeguard at a time, and requires a
named checker to object within 2,000 seeds, on a seed that passes without the bug.

The bugs are [text edits](../../verify/src/test/resources/planted-bugs/README.md), not switches in the engine, so none can ship.
Each is compiled from a copy of one file and put first on a new JVM's class path. A class loader would do too, but a
process can be stopped when a bug spins or eats the heap. An edit that no longer applies fails the test.

    ./tidewater test PlantedBugsIT -Dbugs=trim-early

One run, which took 107 s on two cores. Any edit to the engine changes the last column.

| bug | caught by | at seed |
| --- | --- | ---: |
| skip the fence | `FenceChecker` | 2 |
| ignore a fence in the gap | `ReadChecker` | 6 |
| take the last fence | `FenceChecker` | 6 |
| take another term's commit | `CommitSequence` (the engine) | 60 |
| stale fetch overwrites | `ExactlyOnceChecker` | 4 |
| ask the old owner after evicting writes | `ExactlyOnceChecker` | 11 |
| ignore leads on a join | `ExactlyOnceChecker` | 7 |
| ignore a span's slice | `ExactlyOnceChecker` | 72 |
| load before spans arrive | `ExactlyOnceChecker` | 3 |
| accept an older assignment | `Checkpoint` (the engine) | 21 |
| serve pending state | `ReadChecker` | 2 |
| read without proof of ownership | `ReadChecker` | 178 |
| released epoch answers reads | `ReadChecker` | 3 |
| publish before commit | `ReadChecker` | 1 |
| hand over before outputs are published | `OrderChecker` | 15 |
| two batches in flight | `ProgressChecker` | 2 |
| skip finishing outputs | `ProgressChecker` | 7 |
| finish outputs under a new id | `ExactlyOnceChecker` | 4 |
| evict a pinned page | `ExactlyOnceChecker` | 10 |
| drop tombstones in a partial merge | `ExactlyOnceChecker` | 5 |
| upload unchecked | `ProgressChecker` | 3 |
| effects before durable | `OwnershipChecker` | 1 |
| trim early | `TwinChecker` | 2 |
| collect an unsettled run | `TwinChecker` | 2 |
| collect what a successor needs | `TwinChecker` | 3 |

Six came later, with [forgotten producers](forgotten-producers.md). The first three are caught seldom.

| bug | caught by | at seed |
| --- | --- | ---: |
| stamp before the commit | `ExactlyOnceChecker` | 125 |
| send on old evidence | `ExactlyOnceChecker` | 299 |
| age evidence by one clock | `ExactlyOnceChecker` | 135 |
| compare sequences without wrapping | `ExactlyOnceChecker` | 12 |
| date a commit by its own clock | `ProgressChecker` | 113 |
| fence for a sick broker | `OwnershipChecker` | 2 |

Two are caught by the engine's own assertions, which stop the node and so fail the seed; they show that the simulator
gets there, not that a checker can see it. `ProgressChecker` catches lost outputs and a damaged upload as a job that never
catches up.

## What the simulator missed at first
Two bugs survived 300 seeds, so the simulator was changed:

- **Take another term's commit.** It needs a late append, a fence, a join that reuses the journal, and then a second
  failure. `LateCommits` now lands copies of a term's last commit among its successor's.
- **Read without proof of ownership.** It needs a reader to reach a worker that is fenced and does not know it. The engine's
  client leaves an owner at its first failure, and few cuts left a worker deaf to Kafka and the controllers yet open to readers.
  Hence `StaleRouteReader` and the fault `KEEP_OWNER_IN_THE_DARK`. This is still the weakest spot: 3 seeds in 400 catch it.

## Parked calls, checked against their model
We set the safeguards of [the model of calls](../../verify/model/calls.pml) beside the planted bugs. Two had none, and the simulator could hardly see either.

- **A release drops its requests.** `RequestChecker` allowed any request after a move. It now follows each worker's assignments, and fails a request for a key that the worker has been told to give up. That took 571 seeds, since requests seldom queued, and 758 once services were sometimes slow.
  Rushing the events of one seed in ten (`8bce8c08`) brought that down to 156. But two of 1,746 seeds (5002707 and 5008592) then needed 7 and 17 s more than their minute to catch up, at a steady 35 events a second and with right answers.
  That was [a fault of the engine](../runs/late-under-a-rush.md), which is fixed, and the rush stays.
- **A cancelled timer is discarded.** Only event-time timers were ever cancelled, and one of those that is kept merely leaks. Each reminder now cancels a processing-time timer that is due just after it.

A third new bug loses a service's place when a request fails. We also tried giving a call the answer to its own earlier attempt. About a thousand seeds did not notice, and we dropped it:
the pages in that answer are merged with the cache when they arrive, so we took it to be harmless.

## A job for requests
That was wrong. The pages do no harm, but their arrival wakes the call. If by then it waits for a service, it finds no reply and asks a second time, which breaks P16.
No simulated job got there. It takes a call that misses on old state, and on the right state goes to a service without wanting that page.

The `REQUESTS` job does just that: a key's events read a map on even turns, and call a service on odd ones. Its services are slow and each burst of events is followed by a rescale,
so it also releases ranges whose requests are queued. We counted every seed that catches each bug.

| bug | `ALARMS` | `REQUESTS` |
| --- | ---: | ---: |
| `take-an-earlier-attempts-answer` | 0 of 600 | 89 of 200 |
| `keep-calls-after-a-release` | 34 of 2,000 | 70 of 200 |

At 1.7% a seed, a hunt of 2,000 would hardly ever have missed the second. But it leant on how `ALARMS` happens to be loaded: earlier hunts took 571 and 758 seeds, and `SimulationTest` runs only 600. Both are now hunted in `REQUESTS`.
We added a job rather than change `ALARMS`, whose seeds therefore run as they did.

## Making the hunts shorter
A bug in publishing needed the ledger's last act, which one seed in six reaches. The `OUTPUTS` job starts there, and caught each of its thirteen bugs within 40 seeds.
A hunt that outlasts 100 seeds now goes on in a JVM that has the optimising compiler. `SimulationTest` runs beside `PlantedBugsIT`, not after it. No hunt has fewer seeds or another checker.
We have not timed the whole suite since.

## Bugs that the recorded order hid
Once the order of the inputs was recorded, three planted bugs were no longer caught, though no safeguard had been removed.
Two of those safeguards now decide an answer only below feature level 3, so `LevelTwoTest` repeats their tests there. The third bug changed a constant whose use had moved to another class, where the compiler had inlined it. It now changes that use.

Three more went uncaught after later fixes. One guards level 2 only, and joined `LevelTwoTest`. One stopped a single way of logging a cut when standbys had given it a second, and now stops both.
The test of the third ran in a gap, where floors no longer bind, and now also runs with the controllers watching.
