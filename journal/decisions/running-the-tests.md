# Running the tests

**Problem.** `mvn verify` took 1,105 s on 32 cores, with most of them idle for most of it. Nobody had run it on two.

## What a new user met
A fresh clone, an empty Maven cache, two cores, and the README's two commands. The demo passed in 2:11, of which 29 s was the build. The tests:

- printed 2,314 lines in 13 minutes, among them screens of `ERROR` from tests that pass by being refused;
- failed in `StarterIT`, and so never reached the simulator or chaos. If `MAVEN_OPTS` is exported, Maven adds `.mvn/jvm.config` to it, and the
  test's own Maven, on JDK 17, refused one of those options. Unknown options are now ignored;
- ran neither Error Prone nor NullAway. The demo had compiled everything, and Maven does not compile again for other options. The launcher now
  discards classes that it has not checked.

## Options
Only the last was built; the rest were judged from the times of each class.

| option | why not |
| --- | --- |
| `mvn -T` | engine, adapters, node and verify depend on each other in a line, and hold nearly all the time |
| `forkCount` | modules still wait for each other; and `PlantedBugsIT`, which takes every core, would run beside `ChaosIT` at equal priority |
| JUnit's parallel mode | the same, and in one JVM |
| **build once, then schedule JVMs of JUnit's console launcher** | it is code of our own, in `verify.suite` |

## The first layout
[A later one](#cores-and-namespaces-of-their-own) replaced its lanes. A module's unit tests share a JVM, and each `*IT` has its own. There is one *lane* for every 8 cores and 12 GB, and a lane runs one JVM at a time.
Eight is generous on purpose: a starved worker looks like a dead one. The simulator's searches run in simulated time and can wait, so they go beside
the lanes, two at a time, each on half the cores and under `nice`. They begin only when the chaos tests have ended, [which they used to starve](../bugs/bug-K63-unexplained-failed-runs.md#in-ci). With one lane, everything runs in turn and has the whole machine. No test's limits, load or seeds changed.

Clusters that start together could be given the same port: each looked whether it was free, and bound it seconds later. `FreePorts` now leaves the
port in TIME_WAIT, which turns away other seekers for a minute but not a server. A range of ports for each lane was the other way; it would have made
collisions within a lane likelier, and not helped a user who runs two `up`s at once.

As a trial of crowding, two lanes and `SimulationTest` ran together on four cores, a quarter of what they normally get. All 437 tests passed in 11:10
(once; `PlantedBugsIT` and most unit tests were left out).
A second trial, with the unit tests and without the searches or the models, passed its 1,110 in 10:26.

## Measured
One run on two cores, again from a fresh clone and an empty cache. All 1,212 tests passed in 38:39, and printed 53 lines.

| | on two cores |
| --- | ---: |
| the strict build | 1:06 |
| unit tests | 1:45 |
| `ChaosIT` | 6:00 |
| `ModelsIT` | 0:56 |
| the other tests that start processes | 13:51 |
| `PlantedBugsIT` | 9:55 |
| `SimulationTest` | 5:04 |

On 32 cores the whole command took 5:09, once, with the libraries already downloaded; on 16, the tests took 8:15.

A second fresh clone on two cores, at `dcf5515`, passed the demo and 1,266 of 1,267 tests. In the other one [the checker deadlocked](../bugs/bugs-found-by-chaos.md#the-checker-deadlocked-on-two-cores).
After that fix `ChaosIT` alone was run again on two cores, and passed in 5:37.

## Two tiers
By `f82a90be` the suite had grown to hours on two cores, so no new user would finish it. `./tidewater test` now runs every module's unit tests, a few
seeds of each simulated job and one real cluster. `test all` adds the rest, with the same limits and seeds, and CI runs both.
Cutting the seeds or the fault runs for everybody was the other option. It would have weakened the only tests that find protocol bugs.

With the scripted simulations in batches and the searches for planted bugs in one pool, both tiers and their builds took 26 minutes on 32 cores, and 28.5 before.
The longest part is `PlantedBugsIT`.

The quick tier alone leaves most of 32 cores idle for three minutes, and each tier built the tree again. CI now builds once, and runs the quick tier in one lane beside the long one.
The parallel collector saved the simulator 6% of its processor time in one pair of runs, which was not worth another setting.

## The quick tier on two cores
The tier was meant to take ten minutes on two cores, and had never been timed there. Each column is one run from a fresh clone with an empty Maven cache, on two pinned cores of a machine whose
other 30 were busy. The libraries came from a nearby mirror. Every test passed in both runs, and neither changed the list of the system's packages.

| | `e981afc6` | `71795298` | what moved to the long tier, unchanged |
| --- | ---: | ---: | --- |
| the build | 1:03 | 1:05 | |
| the real cluster | 5:31 | 0:38 | `LocalClusterIT`. The new `SmallClusterIT` has one rescale and one kill |
| the simulator | 2:44 | 0:42 | the first seeds of 23 of the 25 workloads |
| `node` | 2:24 | 0:30 | `WarmUpTest` |
| `testkit` | 2:13 | 2:11 | `JoinsTest`, `StateModelTest` |
| `engine` | 1:30 | 0:59 | `BalanceTest`, `SequenceTest`, `CompactorTest` |
| `examples` | 0:36 | 0:22 | `NexmarkTest`, `OrdersTest` |
| **the whole command** | **17:27** | **7:51** | |

Two guesses were wrong. The test kit's two classes had taken a quarter of its time in a profile, but moving them gained nothing in this run.
And without the optimizing compiler, all of the test kit's tests took 3:35 instead of 2:13.

## The demo on two cores
The demo is the opposite case, since six JVMs compile at once. On fewer than four cores it now runs them with `-XX:TieredStopAtLevel=1`. Every answer was right in all three runs.

| | both compilers, one run | the first alone, two runs |
| --- | ---: | ---: |
| the whole demo, s | 207 | 158, 162 |
| calm p99, ms | 306 | 88, 77 |
| p99 in the grow's worst second, ms | 3,619 | 363, 444 |
| the same in the shrink | 404 | 186, 299 |

`tidewater bench` and real nodes keep both compilers. So a short `bench everyday` with everything on two cores still has that slow grow: from a distribution, outside the checkout, it added 7.1 s to p99, with all 121,018 answers right.

## Compiling only what changed
Maven compiles a whole module, and every later one, for one edited line. That took 72 s on one core.

| option | one edited file | why not |
| --- | ---: | --- |
| Maven's default | 72 s on one core | too slow for a loop |
| `useIncrementalCompilation=false` | 18 s on one core | it compiles the edited file alone, so its callers go stale |
| **the same, after deleting the classes of every source that names a changed one** | 4 s on 32 idle cores | it misses a caller that never names the class, so lint and the full runs compile everything |

Each figure is of one run, and the last is not comparable with the others. Named tests and `./tidewater compile` use the last way.

A scripted planted bug used to run its test twice, with the bug and without. `test all` runs every test without a bug anyway, so there the second run is left out.
It stays if the run with the bug exhausted its heap, which is smaller than the suite's. The gain has not been timed by itself.

## Cores and namespaces of their own
CI refused `4d68e1e61` and `bde543245`, and an outside test found that a suite's verdict depended on what ran beside it.

- The lanes were only a count. Every process could run on every core, and the quick tier was a fifth lane that nothing counted.
- `nice` hardly protected a cluster. `up` and `chaos` call `setsid`, and Linux's autogroup shares a core between sessions first. A loop at nice 19 got 1% of a contested core, but 17 to 22% if its rival had called `setsid`.
- One lane could take the port of another's stopped node.
- `PlantedBugsIT` gave each JVM 20 minutes of real time, at nice 19.
- One failure in an ordered suite made its later tests time out, and the first failure was far above the few thousand characters that CI shows.

`Schedule` now hands out cores, and is a plain state machine that `ScheduleTest` steps through the real list of suites. A suite that runs in real time takes five cores, since `up` chooses other settings on four.
A chaos test takes eight: the shop job caught up in 33 s of its 120 on six cores, and in 85 s on four. The searches, the scripted simulations and Spin share the rest.

| cores | at the start | after the chaos tests | when no suite waits for a lane |
| ---: | --- | --- | --- |
| under 10 | one suite at a time, on all | the same | the same |
| 16 | lanes of 8 and 5; 2 shared | 2 lanes; 6 shared | each freed core is shared |
| 32 | lanes of 8, 8, 5 and 5; 6 shared | 5 lanes; 7 shared | each freed core is shared |

Memory limits the lanes to one for every 12 GB, and the sharing JVMs to as many again: a batch of scripts was seen at 5.4 GB.

The shared set only grows. So `taskset` can widen a running search without a race that matters: a thread that it misses is still on no lane's core.
`PlantedBugsIT` starts more hunts as it gets more cores, and starts them before its scripted tests, which are short.

| option, none of them built | why not |
| --- | --- |
| fixed lanes, and fixed cores for the searches | one side idles while the other ends, and the best split changes with every new test |
| searches on the lanes' cores at `SCHED_IDLE` | autogroup defeats it as it does `nice`, and caches and memory are still shared |
| cgroups with `cpuset` | one write would move a whole search, but it needs a delegated hierarchy, and `taskset` needs not even root |
| cutting the searches into small batches with cores of their own | each JVM would warm up again, and a hunt's serial start would leave its cores idle |
| a table of each suite's time, to start the longest first | it goes stale. The length of the source stands in, and a bad order costs little, since the searches take up any core that falls free |

Namespaces brought four traps. A JVM names a file in `/tmp/hsperfdata_root` after its process id, so each suite mounts its own. The launcher's lock names a process id too, so the jars are laid out before any suite starts.
The ids in a cluster's `cluster.json` mean nothing outside, so an interrupted runner no longer calls `down` there, and lets the namespace end instead. And `StarterIT`'s Maven may download, so that suite alone keeps the machine's network.

A planted bug's JVM is now limited by processor time: 20 minutes for each of its threads, which is what an idle machine gave it before. A JVM that gets under 1% of a core for 20 minutes counts as stuck.
A hunt still ends at the first catching seed to finish, which need not be the lowest. Waiting for the lower ones would make the printed seed repeat, but a bug that makes one of them spin would then fail a hunt that has caught it.

**Costs.** A lane's idle cores are no longer lent to the searches, and a suite that starts many JVMs has five cores for that, where it could once take 32. On a virtual machine, busy neighbours can still slow a core.
