# An engine that can be simulated

**Problem.** A move has an old owner, a new one, a controller, Kafka and the store, and any of them may fail at any step. The orders that give a wrong
answer are too rare to meet in runs of real processes, and one that is met does not come again.

| way | sees | misses |
| --- | --- | --- |
| [models](model-checking.md) | every order, of a few steps | whatever the code does differently |
| [real processes under faults](../bugs/bugs-found-by-chaos.md) | the real clients, disks and network | rare orders; and a failure cannot be replayed |
| **the shipped engine on simulated ports, from one seed** | thousands of runs in minutes, each of which replays exactly | the adapters, races inside a task, and slowness |

We use all three, but only the last shapes the code, so it was decided first. The engine is single-threaded state machines that reach Kafka, the store,
disks, peers and the clock through ports. `ArchitectureTest` fails the build on a thread, a clock or a socket.

**What it bought.** [The bugs that it found](../bugs/bugs-found-by-the-simulator.md) include some that showed in one seed of 12,000, and one in 100,800. The same ports give
[the test kit](test-kit.md) and [a worker's warm-up](cold-workers.md) the real engine.

**The price.** A library with threads and files of its own cannot be inside, which is one reason for [runs and not RocksDB](runs-or-rocksdb.md). A worker's engine uses one core.

**Where it misled us.** It charges nothing for computing and has no Kafka client, so it passed at 1,000 workers while [two real faults](scale.md) waited there.
