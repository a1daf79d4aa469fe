# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the wrong guesses, and why
one won. Figures here are as they were measured then; [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.
The words are [the architecture's](../docs/architecture.md#words). "The design" is the plan that was written before any code.

## The protocol
- [Ownership first, state later: lazy post-copy](lazy-post-copy.md)
- [Commits are plain appends, not Kafka transactions](commit-without-transactions.md)
- [Closing an epoch, and telling workers](closing-an-epoch.md)
- [Reads that never go back in time](reads.md)
- [Deleting what nobody needs](garbage.md)
- [Knowing the store, and outlasting a lost journal](store-identity.md)
- [Forgotten producers and wrong clocks](forgotten-producers.md), [outputs whose records are gone](outputs-without-evidence.md), and [late outputs](late-outputs.md)
- [A Kafka voter with an empty disk](an-emptied-voter.md)
- [A deposed leader that still answers](deposed-leaders.md), and [the settings of topics between stages](topics-between-stages.md)
- [Inputs that are created again, trimmed or grown](changing-inputs.md)
- [Placement](placement.md)

## State
- [State in memory](state-in-memory.md)
- [Run files](run-files.md), and [runs or RocksDB](runs-or-rocksdb.md)
- [Calls that wait](calls-that-wait.md), and [reading ahead](working-set.md). They replace [rehearsed calls](misses.md) and [read-ahead in the job](quarter-hour.md)
- [Deleting a range of entries](range-deletions.md)
- [Big merges](big-merges.md)
- [A failover with the working set in the store](failover-from-the-store.md)

## Other people's jobs
- [Timers that move with their range](timers.md)
- [Watermarks, and stages](watermarks.md)
- [Windows, joins and time to live](windows-and-joins.md)
- [Savepoints](savepoints.md), and [upgrades](upgrades.md)
- [Importing state](bulk-import.md)
- [A test kit on the real engine](test-kit.md), and [a job in a jar](job-jars.md)

## Speed
- [The baseline](baseline.md)
- [Calls that are slow or hang](calls-that-hang.md)
- [Cold workers](cold-workers.md), [warming up on real input](warm-up-on-real-input.md) and [the JVM's collector](collector.md)
- [What a first touch brings](first-touch.md)
- [Pacing](pacing.md)
- [Moves and failovers of the plain job, on two cores](two-cores-in-a-move.md)
- [NEXMark and a large key in a rescale](nexmark.md)
- [Commit interval, journal size and the JVM's collector](cost-of-a-commit.md)
- [What an event costs](cost-of-an-event.md)
- [Our own Kafka client](own-kafka-client.md), [the transport](transport.md), [start-up](node-start-up.md), [metering's JSON](metering-json.md)
- [TLS between nodes, and who counts as one](tls.md)
- [Floods from callers with no token](floods.md)
- [Numbered fields, and reading old savepoints](numbered-fields.md)
- [The load generator](load-generator.md), and [making the peers hard to beat](fair-peers.md)

## Operating
- [Slow brokers and quotas](slow-brokers-and-quotas.md)
- [Draining on SIGTERM](draining.md)
- [Scaling by load without flapping](autoscaling.md)
- [The console, and measuring for it](console.md)
- [Finding stalls without being told](truthful-health.md), and [skipping one record](remedies.md)

## Evidence, and the bugs that it found
- [A codec for any record](record-codec.md)
- [An engine that can be simulated](a-simulated-engine.md)
- [One contract for the simulated Kafka and the real one](one-contract.md)
- [Model checking](model-checking.md)
- [Bugs found by the simulator](bugs-found-by-the-simulator.md), [by chaos](bugs-found-by-chaos.md) and [by fuzzing](fuzzing.md)
- [What the first job from outside ran into](first-outside-job.md)
- [Operations in the fault check, and Kafka 3.9](operations-in-chaos.md), and [the failures of its shop job](shop-failures.md)
- [Planted bugs](planted-bugs.md)
- [Checking the calls that wait](checking-calls.md), [seeds that caught up late under a rush](late-under-a-rush.md), and [overlapping flushes](overlapping-flushes.md)
- [Checking the tests that changed after 0.1, and the ways out against each other](changed-tests.md)
- [Faults on separate machines](faults-on-separate-machines.md)
- [The long runs](long-runs.md), [running the tests](running-the-tests.md), and [recovering on two cores](two-cores.md)
- [What grows with the fleet](scale.md)
