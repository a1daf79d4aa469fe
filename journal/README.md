# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the wrong guesses, and why
one won. Figures here are as they were measured then; [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.
The words are [the architecture's](../docs/architecture.md#words). "The design" is the plan that was written before any code.

Language models did all this work. Where a page says tester, reviewer, reader or developer, it means a model in that role, and "outside" or "new" means one that had not written the code in question.

The sections below are a guide by topic. [The index](INDEX.md) is complete, and `./tidewater format` writes it.

## The protocol
- [Ownership first, state later: lazy post-copy](decisions/lazy-post-copy.md)
- [Commits are plain appends, not Kafka transactions](decisions/commit-without-transactions.md)
- [Closing an epoch, and telling workers](decisions/closing-an-epoch.md)
- [Reads that never go back in time](decisions/reads.md)
- [Deleting what nobody needs](decisions/garbage.md)
- [Knowing the store, and outlasting a lost journal](decisions/store-identity.md)
- [Forgotten producers and wrong clocks](decisions/forgotten-producers.md), [outputs whose records are gone](decisions/outputs-without-evidence.md), and [late outputs](decisions/late-outputs.md)
- [A Kafka voter with an empty disk](decisions/an-emptied-voter.md)
- [A deposed leader that still answers](decisions/deposed-leaders.md), and [the settings of topics between stages](decisions/topics-between-stages.md)
- [Inputs that are created again, trimmed or grown](decisions/changing-inputs.md)
- [Placement](decisions/placement.md)
- [Binding a batch to its connection and its leader](decisions/bound-batches.md)
- [Stating a rule where no answer can be known](decisions/what-the-job-cannot-know.md)
- [Timers in processing time take their place among the events](decisions/timers-after-their-input.md)
- [A range in three parts](decisions/a-range-in-three-parts.md), and [how many pacers, prefetchers and watchers remain](decisions/mechanisms-that-remain.md)
- [Feature levels](decisions/feature-levels.md)
- [Going on past a stalled output partition](decisions/stalled-outputs.md)
- [What a failover asks of the outputs](decisions/failover-cost.md)
- [A failover in one round trip to the store](decisions/a-failover-in-one-round-trip.md)

## State
- [State in memory](decisions/state-in-memory.md) and [flat keys](decisions/flat-keys.md); [filters of map entries](decisions/entry-filters.md)
- [Run files](decisions/run-files.md), and [runs or RocksDB](decisions/runs-or-rocksdb.md)
- [Calls that wait](decisions/calls-that-wait.md), and [reading ahead](decisions/working-set.md). They replace [rehearsed calls](decisions/misses.md) and [read-ahead in the job](decisions/quarter-hour.md)
- [Deleting a range of entries](decisions/range-deletions.md)
- [Big merges](decisions/big-merges.md)
- [A failover with the working set in the store](decisions/failover-from-the-store.md)
- [Large keys](decisions/large-keys.md)
- [Checking a restore](decisions/checking-a-restore.md)
- [Workers rewrite a savepoint for other partitions](decisions/shared-rewrites.md)
- [Incremental savepoints](decisions/incremental-savepoints.md)
- [Riding out an outage of the store](decisions/store-outages.md)
- [Small files, purged where the dead bytes are](decisions/small-files.md)
- [Reading the store as an object store](decisions/reading-the-store.md)
- [The disk as a cache](decisions/disk-as-a-cache.md)

## Other people's jobs
- [Timers that move with their range](decisions/timers.md)
- [Watermarks, and stages](decisions/watermarks.md)
- [Windows, joins and time to live](decisions/windows-and-joins.md)
- [Combining and chaining](decisions/combining-and-chaining.md)
- [Savepoints](decisions/savepoints.md), and [upgrades](decisions/upgrades.md)
- [Changing a running job's graph](decisions/changing-the-graph.md)
- [Importing state](decisions/bulk-import.md)
- [A test kit on the real engine](decisions/test-kit.md), and [a job in a jar](decisions/job-jars.md)
- [Examples for hand-written codecs](decisions/codec-examples.md)
- [Reading JSON, Avro and imports exactly](decisions/exact-codecs.md)
- [Fencing tokens, and services that only read](decisions/fencing-tokens.md)
- [A job follows its input to more partitions, and its keys stay where they are](decisions/growing-inputs.md)
- [What an event costs after a growth: gates, families and the switch](decisions/cost-after-a-growth.md)
- [A table is loaded whole, whatever the past of its topic](decisions/grown-tables.md)
- [Late events are let through at the source, and a key is erased in event time](decisions/corrections-and-erasure.md)
- [A broadcast table is confirmed after each read of the input](decisions/broadcast-tables.md)
- [A join that is behind goes by its sources' timestamps](decisions/joins-that-are-behind.md)
- [Rows that are not in time order](decisions/late-rows.md)
- [Dry calls are put off until the watermark is used](decisions/lazy-dry-calls.md)
- [Another client's partitioner is found and named](decisions/partitioners.md)
- [Verdicts on unknown schemas](decisions/schema-verdicts.md)
- [Asking a schema registry](decisions/schema-registries.md)
- [Headers, offsets and tombstones](decisions/whole-records.md)
- [Exact inputs, and one identity for a key](decisions/exact-inputs-and-keys.md)
- [A late record meets an erasure at the watermark of its own partition](decisions/late-records-and-erasure.md)
- [A broadcast table has one index, by decoded key](decisions/one-index-for-a-broadcast-table.md)
- [A table's past is recorded](decisions/the-past-of-a-table.md)
- [Copying a savepoint back while a job reads it](decisions/copying-a-savepoint-back.md)
- [A skip of an operator's timer gives up one thing](decisions/exact-skips.md)
- [Leaps in event time](decisions/leaps-in-event-time.md)
- [A join asks whether to go by timestamps or by arrival](decisions/stamps-or-arrival.md)
- [The cut at which a graph closes](decisions/the-closing-cut.md)
- [Late records take their turns at windows and joins too](decisions/late-records-take-turns.md)
- [Recording the schema id of an output's keys](decisions/recording-key-ids.md)
- [The check of twins](decisions/the-check-of-twins.md)
- [A broadcast lookup goes by timestamps only when it is behind](decisions/the-time-of-a-broadcast-lookup.md)
- [Work that ends a backlog needs nothing that the backlog has used up](decisions/stalls-and-backlogs.md)

## Speed
- [The baseline](runs/baseline.md)
- [Calls that are slow or hang](decisions/calls-that-hang.md)
- [Cold workers](decisions/cold-workers.md), [warming up on real input](decisions/warm-up-on-real-input.md) and [the JVM's collector](decisions/collector.md)
- [What a first touch brings](decisions/first-touch.md)
- [Pacing](decisions/pacing.md)
- [Moves and failovers of the plain job, on two cores](decisions/two-cores-in-a-move.md)
- [NEXMark and a large key in a rescale](runs/nexmark.md)
- [Commit interval, journal size and the JVM's collector](decisions/cost-of-a-commit.md)
- [What an event costs](decisions/cost-of-an-event.md)
- [Our own Kafka client](decisions/own-kafka-client.md), [the transport](decisions/transport.md), [start-up](decisions/node-start-up.md), [metering's JSON](decisions/metering-json.md)
- [TLS between nodes, and who counts as one](decisions/tls.md)
- [Floods from callers with no token](decisions/floods.md)
- [Numbered fields, and reading old savepoints](decisions/numbered-fields.md)
- [The load generator](decisions/load-generator.md), and [making the peers hard to beat](decisions/fair-peers.md)
- [A benchmark in which moves collapse](decisions/hard-benchmark.md)
- [Bursts over cold state](decisions/bursts-over-cold-state.md)
- [Hedged fetches](decisions/hedged-fetches.md)
- [Running on a hosted Kafka](decisions/hosted-kafka.md)
- [Reading from a follower in the worker's zone](decisions/nearby-reads.md)
- [Offsets in a group, a job's own metrics, and resources](decisions/job-metrics.md)
- [Reading a whole history](decisions/whole-histories.md)
- [Steering a copy by why events wait](decisions/steering-a-copy.md)
- [Copies in idle time](decisions/copies-in-idle-time.md), [files as they lie](decisions/files-as-they-lie.md), and [a drain that stays](decisions/a-drain-that-stays.md)
- [Bills, orders and returns](decisions/bills-in-a-move.md)
- [A weak old owner](decisions/weak-old-owners.md)
- [What a miss costs the events around it](decisions/around-a-miss.md), [keys ahead](decisions/keys-ahead.md), and [cold reads in herds, bills and bursts](decisions/cold-reads.md)
- [A new owner's first seconds](decisions/first-seconds.md)
- [Moves in turns](decisions/moves-in-turns.md)
- [A full cache at a quarter hour](decisions/a-full-cache.md)
- [Bringing an event's cost nearer the hardware's](decisions/near-the-hardware.md), and [its cost at a steady rate](decisions/cost-at-a-steady-rate.md)
- [Why the first version was cheaper, and storing results once](decisions/cost-against-the-first-version.md); [the brokers' CPU](decisions/broker-cpu.md); [a cache that is a tenth of the state](decisions/small-caches.md)

## Operating
- [Slow brokers and quotas](decisions/slow-brokers-and-quotas.md)
- [Draining on SIGTERM](decisions/draining.md)
- [Scaling by load without flapping](decisions/autoscaling.md)
- [The console, and measuring for it](decisions/console.md)
- [Finding stalls without being told](decisions/truthful-health.md), and [skipping one record](decisions/remedies.md)
- [Moving again](decisions/moving-again.md)
- [Plans by demand](decisions/plans-by-demand.md)
- [What a plan may move](decisions/what-a-plan-may-move.md)
- [Restarts with the disk intact](decisions/restarts.md)
- [Telling a dead machine from a paused process](decisions/dead-machines.md)
- [Leaving a slow machine](decisions/slow-workers.md)
- [Switches that are off by default](decisions/switches-that-are-off.md)

## Evidence, and the bugs that it found
- [A codec for any record](decisions/record-codec.md)
- [An engine that can be simulated](decisions/a-simulated-engine.md)
- [One contract for the simulated Kafka and the real one](decisions/one-contract.md)
- [Model checking](decisions/model-checking.md)
- [Bugs found by the simulator](bugs/bugs-found-by-the-simulator.md), [by chaos](bugs/bugs-found-by-chaos.md) and [by fuzzing](decisions/fuzzing.md)
- [What the first job from outside ran into](runs/first-outside-job.md), and [a first reading of the manual for 0.2](runs/first-reading-of-the-manual.md)
- [Operations in the fault check, and Kafka 3.9](decisions/operations-in-chaos.md), and [the failures of its shop job](runs/shop-failures.md); [the runs on each version](runs/kafka-versions.md)
- [Planted bugs](decisions/planted-bugs.md)
- [Checking the calls that wait](decisions/checking-calls.md), [seeds that caught up late under a rush](runs/late-under-a-rush.md), and [overlapping flushes](decisions/overlapping-flushes.md)
- [Leads that nobody has settled](bugs/leads.md)
- [Checking the tests that changed after 0.1, and the ways out against each other](runs/changed-tests.md)
- [Faults on separate machines](runs/faults-on-separate-machines.md)
- [Trims of a topic between stages, on real processes](runs/trims-between-stages.md)
- [The long runs](runs/long-runs.md), [running the tests](decisions/running-the-tests.md), and [recovering on two cores](decisions/two-cores.md)
- [An hour on crowded cores, and a quarter of an hour with no store](runs/soak-and-store-outage.md)
- [What grows with the fleet](decisions/scale.md)
- [Hard moves on separate machines](runs/hard-moves-on-separate-machines.md)
- [The main job, before and after the features for a Kafka shop](runs/the-main-job-after-the-kafka-features.md)
- [A worker with 50 GB](runs/a-worker-with-50-gb.md)
- [A tenth of the fleet in three zones](runs/a-tenth-in-three-zones.md)
- [The fleet on separate machines](runs/the-fleet-on-separate-machines.md): a tenth, and the whole 2 TB
- [Where the time goes](runs/where-the-time-goes.md): each phase of a rescale and each thread of a worker, against the hardware's limit
- [The figures of 0.3.0](runs/figures-of-0.3.0.md): against `9d552cb60`, the first version, Flink and Kafka Streams
- [Every change from 0.1 to `f82a90be`](runs/changes-up-to-f82a90be.md)
- [Benchmarks of builds up to `f82a90be`](runs/earlier-benchmarks.md), and [their runs with hundreds of workers](runs/earlier-scale.md)
- [A second reading of the changes since `f82a90be`](runs/second-reading-after-f82a90be.md), [a third](runs/third-reading-after-f82a90be.md), [a fourth](runs/fourth-reading-after-f82a90be.md) and [a fifth](runs/fifth-reading-after-f82a90be.md)

## Bugs
One page for each bug: how it showed, its cause, its fix and its test. Rank 1 is the worst. See also [the runs of the promise check](runs/promise-checks.md) and [what the fixes cost](runs/cost-of-the-fixes.md).

[The index](INDEX.md) lists every bug, decision and run. The open bugs are also in [the known issues](../README.md#known-issues).
