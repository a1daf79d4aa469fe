# Every page of the journal

`./tidewater format` writes this list from the pages' titles.

## Decisions
- [A common turn before a cut](decisions/a-common-turn-before-a-cut.md)
- [A drain that stays](decisions/a-drain-that-stays.md)
- [A failover in one round trip to the store](decisions/a-failover-in-one-round-trip.md)
- [A full cache at a quarter hour](decisions/a-full-cache.md)
- [A miss in a move](decisions/a-miss-in-a-move.md)
- [A range in three parts: order, state, and what connects them](decisions/a-range-in-three-parts.md)
- [An engine that can be simulated](decisions/a-simulated-engine.md)
- [A slow Kafka makes wider windows, and no gap](decisions/a-slow-kafka-makes-wider-windows.md)
- [A `keyBy` at 320 workers](decisions/a-wide-keyby.md)
- [A Kafka voter with an empty disk](decisions/an-emptied-voter.md)
- [What a miss costs the events around it](decisions/around-a-miss.md)
- [Scaling by load without flapping](decisions/autoscaling.md)
- [What 10 GB a worker showed](decisions/big-merges.md)
- [Bills, orders and returns](decisions/bills-in-a-move.md)
- [Binding a batch to its connection and its leader](decisions/bound-batches.md)
- [A broadcast table is confirmed after each read of the input](decisions/broadcast-tables.md)
- [The brokers' CPU with three replicas](decisions/broker-cpu.md)
- [Importing state](decisions/bulk-import.md)
- [Bursts over cold state](decisions/bursts-over-cold-state.md)
- [Calls that are slow or hang](decisions/calls-that-hang.md)
- [Calls that wait](decisions/calls-that-wait.md)
- [Inputs that are created again, trimmed or grown](decisions/changing-inputs.md)
- [Changing a running job's graph](decisions/changing-the-graph.md)
- [Checking a restore](decisions/checking-a-restore.md)
- [Checking the calls that wait](decisions/checking-calls.md)
- [Closing an epoch, and telling workers](decisions/closing-an-epoch.md)
- [Examples for hand-written codecs](decisions/codec-examples.md)
- [Cold reads: herds, bills and bursts](decisions/cold-reads.md)
- [Cold workers](decisions/cold-workers.md)
- [The JVM's collector](decisions/collector.md)
- [Combining and chaining](decisions/combining-and-chaining.md)
- [Commits are plain appends, not Kafka transactions](decisions/commit-without-transactions.md)
- [The console, and measuring for it](decisions/console.md)
- [Copies in idle time](decisions/copies-in-idle-time.md)
- [Copying a savepoint back while a job reads it](decisions/copying-a-savepoint-back.md)
- [Late events are let through at the source, and a key is erased in event time](decisions/corrections-and-erasure.md)
- [Corrections of records that have no codec](decisions/corrections-without-a-codec.md)
- [What an event costs after a growth: gates, families and the switch](decisions/cost-after-a-growth.md)
- [Why the first version was cheaper, and what storing results once would gain](decisions/cost-against-the-first-version.md)
- [Why an event costs three times as much at a steady rate](decisions/cost-at-a-steady-rate.md)
- [Commit interval, journal size and the JVM's collector](decisions/cost-of-a-commit.md)
- [The cost of a scan](decisions/cost-of-a-scan.md)
- [What an event costs](decisions/cost-of-an-event.md)
- [A broadcast lookup sees a recorded cut, and waits for its turn](decisions/cuts-and-turns-for-lookups.md)
- [Telling a dead machine from a paused process](decisions/dead-machines.md)
- [A deposed leader that still answers](decisions/deposed-leaders.md)
- [The disk as a cache](decisions/disk-as-a-cache.md)
- [Draining on SIGTERM](decisions/draining.md)
- [A job that ends](decisions/ending-a-job.md)
- [Filters of map entries](decisions/entry-filters.md)
- [Every window holds its late records](decisions/every-window-holds.md)
- [Everyday operators](decisions/everyday-operators.md)
- [Reading JSON, Avro and imports exactly](decisions/exact-codecs.md)
- [Exact inputs, and one identity for a key](decisions/exact-inputs-and-keys.md)
- [A skip of an operator's timer gives up one thing](decisions/exact-skips.md)
- [What a failover asks of the outputs](decisions/failover-cost.md)
- [A failover with the working set in the store](decisions/failover-from-the-store.md)
- [Making the peers hard to beat](decisions/fair-peers.md)
- [Feature levels](decisions/feature-levels.md)
- [Fencing tokens, and services that only read](decisions/fencing-tokens.md)
- [Files as they lie](decisions/files-as-they-lie.md)
- [A new owner's first seconds](decisions/first-seconds.md)
- [What a first touch brings](decisions/first-touch.md)
- [Flat keys: a small key's pages in one array](decisions/flat-keys.md)
- [Floods from callers with no token](decisions/floods.md)
- [A floor that is ahead stays its key's own](decisions/floors-that-are-ahead.md)
- [Forgotten producers and wrong clocks](decisions/forgotten-producers.md)
- [Fuzzing](decisions/fuzzing.md)
- [Deleting what nobody needs](decisions/garbage.md)
- [Generated access to the wire's records](decisions/generated-wire-access.md)
- [A job follows its input to more partitions, and its keys stay where they are](decisions/growing-inputs.md)
- [A table is loaded whole, whatever the past of its topic](decisions/grown-tables.md)
- [A benchmark in which moves collapse](decisions/hard-benchmark.md)
- [Hedged fetches](decisions/hedged-fetches.md)
- [Running on a hosted Kafka](decisions/hosted-kafka.md)
- [Incremental savepoints](decisions/incremental-savepoints.md)
- [A job in a jar](decisions/job-jars.md)
- [Offsets in a group, a job's own metrics, and resources](decisions/job-metrics.md)
- [A join that is behind goes by its sources' timestamps](decisions/joins-that-are-behind.md)
- [Keys ahead, and reads on the loop](decisions/keys-ahead.md)
- [Large keys](decisions/large-keys.md)
- [Late outputs, and floors that were too high](decisions/late-outputs.md)
- [A late record meets an erasure at the watermark of its own partition](decisions/late-records-and-erasure.md)
- [Late records take their turns at windows and joins too](decisions/late-records-take-turns.md)
- [Rows that are not in time order](decisions/late-rows.md)
- [Dry calls are put off until the watermark is used](decisions/lazy-dry-calls.md)
- [Ownership first, state later: lazy post-copy](decisions/lazy-post-copy.md)
- [Leaps in event time](decisions/leaps-in-event-time.md)
- [A load generator that checks everything and stays out of the way](decisions/load-generator.md)
- [Local misses: a fast clock, and bursts](decisions/local-misses.md)
- [A worker with a million keys loses its disk](decisions/lost-disks.md)
- [How many pacers, prefetchers and watchers remain](decisions/mechanisms-that-remain.md)
- [Mending one key](decisions/mends.md)
- [Metering's JSON: what is written by hand](decisions/metering-json.md)
- [What a miss costs](decisions/misses.md)
- [Model checking the protocol](decisions/model-checking.md)
- [Moves in turns](decisions/moves-in-turns.md)
- [Moving again](decisions/moving-again.md)
- [Bringing an event's cost nearer the hardware's](decisions/near-the-hardware.md)
- [Reading from a follower in the worker's zone](decisions/nearby-reads.md)
- [A job no longer runs at feature level 0](decisions/no-level-zero.md)
- [What a node and a command may spend on starting](decisions/node-start-up.md)
- [Numbered fields, and reading old savepoints](decisions/numbered-fields.md)
- [One contract for the simulated Kafka and the real one](decisions/one-contract.md)
- [A broadcast table has one index, by decoded key](decisions/one-index-for-a-broadcast-table.md)
- [Only evidence moves the input clock](decisions/only-evidence-moves-the-input-clock.md)
- [Operations in the fault check, and Kafka 3.9](decisions/operations-in-chaos.md)
- [Outputs whose records are gone](decisions/outputs-without-evidence.md)
- [An overdue timer finds its place by the ticks](decisions/overdue-timers-go-by-the-ticks.md)
- [Overlapping a range's flushes](decisions/overlapping-flushes.md)
- [Our own Kafka client, on NetworkClient](decisions/own-kafka-client.md)
- [Pacing](decisions/pacing.md)
- [Another client's partitioner is found and named](decisions/partitioners.md)
- [Placement: cut as little as the tolerance allows](decisions/placement.md)
- [Plans by demand](decisions/plans-by-demand.md)
- [Planted bugs](decisions/planted-bugs.md)
- [The quarter hour, at 10 GB a worker](decisions/quarter-hour.md)
- [Deleting a range of entries in one write](decisions/range-deletions.md)
- [Reading a broadcast table's dropped versions again](decisions/reading-dropped-versions-again.md)
- [A grown range takes its records in the order of their cuts](decisions/reading-in-the-order-of-cuts.md)
- [Reading the store as an object store](decisions/reading-the-store.md)
- [Reads that never go back in time](decisions/reads.md)
- [A codec for any record](decisions/record-codec.md)
- [Recording the schema id of an output's keys](decisions/recording-key-ids.md)
- [Recording the order of the inputs](decisions/recording-the-order-of-inputs.md)
- [Ways out for a blocked job, and skipping one record](decisions/remedies.md)
- [Restarts with the disk intact](decisions/restarts.md)
- [Rewriting the manual for a stranger](decisions/rewriting-the-manual.md)
- [Run files](decisions/run-files.md)
- [Running the tests](decisions/running-the-tests.md)
- [Runs or RocksDB](decisions/runs-or-rocksdb.md)
- [Savepoints](decisions/savepoints.md)
- [What grows with the fleet](decisions/scale.md)
- [Scaling on Kubernetes](decisions/scaling-on-kubernetes.md)
- [Scans of a state](decisions/scans.md)
- [Asking a schema registry](decisions/schema-registries.md)
- [Verdicts on unknown schemas](decisions/schema-verdicts.md)
- [Shards: what a key costs to keep, save and restore](decisions/shards.md)
- [Workers rewrite a savepoint for other partitions](decisions/shared-rewrites.md)
- [Slow brokers and quotas](decisions/slow-brokers-and-quotas.md)
- [Leaving a slow machine](decisions/slow-workers.md)
- [A cache that is a tenth of the state](decisions/small-caches.md)
- [Small files, purged where the dead bytes are](decisions/small-files.md)
- [One state for all spellings of a key](decisions/spellings-of-a-key.md)
- [Going on past a stalled output partition](decisions/stalled-outputs.md)
- [Work that ends a backlog needs nothing that the backlog has used up](decisions/stalls-and-backlogs.md)
- [A join asks whether to go by timestamps or by arrival](decisions/stamps-or-arrival.md)
- [State in memory: pages that know their bounds, and the journal's own bytes as the recent layer](decisions/state-in-memory.md)
- [Steering a copy by why events wait](decisions/steering-a-copy.md)
- [Steps are packed, and joined on a fixed grid](decisions/steps-on-a-grid.md)
- [Knowing the store, and outlasting a lost journal](decisions/store-identity.md)
- [Riding out an outage of the store](decisions/store-outages.md)
- [Switches that are off by default](decisions/switches-that-are-off.md)
- [A test kit on the real engine](decisions/test-kit.md)
- [The check of twins](decisions/the-check-of-twins.md)
- [The cut at which a graph closes](decisions/the-closing-cut.md)
- [The controller's thresholds, in one place](decisions/the-controllers-thresholds.md)
- [The cut of a growth](decisions/the-cut-of-a-growth.md)
- [What the JVM and the scheduler take](decisions/the-jvms-share.md)
- [The leader of thousands of workers](decisions/the-leader-of-thousands.md)
- [The order of a row's changes](decisions/the-order-of-a-rows-changes.md)
- [What the fixes after 47b3386f1 cost an ordinary event](decisions/the-ordinary-event.md)
- [A table's past is recorded](decisions/the-past-of-a-table.md)
- [The protocol's corner cases](decisions/the-protocols-corner-cases.md)
- [A broadcast lookup goes by timestamps only when it is behind](decisions/the-time-of-a-broadcast-lookup.md)
- [A timer in processing time sees no more than its range has reached](decisions/the-turn-of-a-timer-in-processing-time.md)
- [Keeping the work that came after 47b3386f1](decisions/the-work-after-47b3386f1.md)
- [Timers in processing time take their place among the events](decisions/timers-after-their-input.md)
- [Timers that move with their range](decisions/timers.md)
- [TLS between nodes, and who counts as one](decisions/tls.md)
- [The settings of topics between stages](decisions/topics-between-stages.md)
- [The transport: when to say that a peer is gone](decisions/transport.md)
- [Finding stalls without being told](decisions/truthful-health.md)
- [Moves and failovers of the plain job, on two cores](decisions/two-cores-in-a-move.md)
- [Recovering on two cores](decisions/two-cores.md)
- [Upgrades](decisions/upgrades.md)
- [Warming up on real input](decisions/warm-up-on-real-input.md)
- [Watermarks, and stages](decisions/watermarks.md)
- [A weak old owner](decisions/weak-old-owners.md)
- [What a plan may move](decisions/what-a-plan-may-move.md)
- [Stating a rule where no answer can be known](decisions/what-the-job-cannot-know.md)
- [Reading a whole history](decisions/whole-histories.md)
- [Headers, offsets and tombstones](decisions/whole-records.md)
- [Windows, joins and time to live](decisions/windows-and-joins.md)
- [Reading ahead, and saving what is in use](decisions/working-set.md)

## Runs
- [A tenth of the fleet in three zones](runs/a-tenth-in-three-zones.md)
- [A worker with 50 GB](runs/a-worker-with-50-gb.md)
- [The baseline](runs/baseline.md)
- [A billing team's jobs, written again](runs/billing-jobs-again.md)
- [Tests and checkers that changed after 47b3386f1](runs/changed-tests-after-47b3386f1.md)
- [Changed tests: brokers and inputs](runs/changed-tests-brokers.md)
- [Changed tests of calls and reads](runs/changed-tests-calls.md)
- [Changed tests: the checks themselves](runs/changed-tests-checks.md)
- [Changed tests of reading input](runs/changed-tests-input.md)
- [Changed tests, from `620df1b` to `3ef61fa`](runs/changed-tests-later.md)
- [Changed tests of membership, security and placement, read again](runs/changed-tests-members.md)
- [Changed tests of outputs and connections, as a second reader found them](runs/changed-tests-outputs.md)
- [Tests that changed with stopping at a savepoint](runs/changed-tests-savepoints.md)
- [Changed tests: the second wave of fixes](runs/changed-tests-second-wave.md)
- [Tests that changed with the fixes of the store](runs/changed-tests-store.md)
- [Changed tests of lost tails, journals and control logs, as a second reader found them](runs/changed-tests-tails.md)
- [Changed tests of time and operators, read again](runs/changed-tests-time.md)
- [Changed tests: upgrades](runs/changed-tests-upgrades.md)
- [Checking the tests that changed after 0.1](runs/changed-tests.md)
- [Every change from 0.1 to `f82a90be`](runs/changes-up-to-f82a90be.md)
- [What the fixes after `6bfbb9f` cost](runs/cost-of-the-fixes.md)
- [Benchmarks of builds up to `f82a90be`](runs/earlier-benchmarks.md)
- [Scale, in builds before release 0.1](runs/earlier-scale.md)
- [An event's cost, against 47b3386f1](runs/events-against-47b3386f1.md)
- [Faults on separate machines](runs/faults-on-separate-machines.md)
- [A fifth reading of the changes since `f82a90be`](runs/fifth-reading-after-f82a90be.md)
- [The figures of 0.3.0](runs/figures-of-0.3.0.md)
- [What the first job from outside ran into](runs/first-outside-job.md)
- [A first reading of the manual](runs/first-reading-of-the-manual.md)
- [The runs that came with the changes after 00a6ff5ef](runs/fixes-after-00a6ff5ef.md)
- [The runs that came with the fixes after d566e0a1f](runs/fixes-after-d566e0a1f.md)
- [A fourth reading of the changes since `f82a90be`](runs/fourth-reading-after-f82a90be.md)
- [Hard moves on separate machines](runs/hard-moves-on-separate-machines.md)
- [Runs on each version of Kafka](runs/kafka-versions.md)
- [The runs that came with landing 755f0dbef](runs/landing-after-47b3386f1.md)
- [Seeds that caught up late under a rush](runs/late-under-a-rush.md)
- [The long runs](runs/long-runs.md)
- [NEXMark and a large key in a rescale](runs/nexmark.md)
- [An outside check of 0.3](runs/outside-check-of-0.3.md)
- [An outside test of order and upgrades, for 0.3](runs/outside-test-of-order-for-0.3.md)
- [Preparing release 0.3.0](runs/preparing-0.3.0.md)
- [Every run of the check of the promises](runs/promise-checks.md)
- [The release checks of 0.3](runs/release-checks-of-0.3.md)
- [Second reading of the checks that changed after 00a6ff5ef](runs/second-reading-after-00a6ff5ef.md)
- [Second reading of the tests that changed after 755f0dbef](runs/second-reading-after-755f0dbef.md)
- [Second reading of twelve eased checks, and of the tests that changed after d566e0a1f](runs/second-reading-after-d566e0a1f.md)
- [A second reading of the changes since `f82a90be`](runs/second-reading-after-f82a90be.md)
- [Second readings of the tests that the fixes of order changed](runs/second-readings-of-the-order-tests.md)
- [Shards and saved working sets under faults](runs/shards-under-faults.md)
- [Failures of the shop job under operations](runs/shop-failures.md)
- [An hour on crowded cores, and a quarter of an hour with no store](runs/soak-and-store-outage.md)
- [The cost of a miss, at one worker's true share](runs/the-cost-of-a-miss.md)
- [The fleet on separate machines](runs/the-fleet-on-separate-machines.md)
- [The main job, before and after the features for a Kafka shop](runs/the-main-job-after-the-kafka-features.md)
- [The next fleet, on one machine](runs/the-next-fleet-on-one-machine.md)
- [A third reading of the changes since `f82a90be`](runs/third-reading-after-f82a90be.md)
- [Trims of a topic between stages, on real processes](runs/trims-between-stages.md)
- [What TLS costs](runs/what-tls-costs.md)
- [Where the time goes](runs/where-the-time-goes.md)
- [Rescales with and without turns](runs/with-and-without-turns.md)

## Bugs
- [A1. An upgrade that changed the fields of a JSON key was accepted, and every key started from nothing](bugs/bug-A1-fields-of-a-json-key.md)
- [A10. After a failover in mid-upgrade, old workers erased a field that the new code had added](bugs/bug-A10-old-workers-erase-a-new-field.md)
- [A12. A processing-time timer before a window blocked the job at its start](bugs/bug-A12-timer-before-watermark.md)
- [A13. An upsert topic could end on an old value, depending on where the commits fell](bugs/bug-A13-upsert-order.md)
- [A14. Skipping the timer of one sliding window lost the windows after it](bugs/bug-A14-skipped-sliding-window.md)
- [A15. With idleAfter, an outage of Kafka made events late](bugs/bug-A15-outage-counts-as-idleness.md)
- [A16. Abandoned state came back, as timers in the job's own function and as old values](bugs/bug-A16-abandoned-state-comes-back.md)
- [A17. Five smaller ways to a wrong result with no error](bugs/bug-A17-five-silent-mistakes.md)
- [A2. A record that was rejected still moved the watermark](bugs/bug-A2-rejected-record-moves-watermark.md)
- [A3. A table lost a row that was deleted and inserted again, or whose update came late](bugs/bug-A3-table-loses-a-row.md)
- [A4. Many records of one key and timestamp blocked a join or inTimeOrder for good](bugs/bug-A4-many-records-of-one-instant.md)
- [A5. One record of 2 KB stopped a partition, and no remedy got past it](bugs/bug-A5-batch-over-64-mib.md)
- [A6. A function and an aggregate shared their state if it had the same name](bugs/bug-A6-shared-state-name.md)
- [A7. `JsonCodec` committed state that it could not read, which blocked the range and every upgrade](bugs/bug-A7-json-that-cannot-be-read.md)
- [A8. With event time, `skip-record --force` did not skip a record that kills workers](bugs/bug-A8-forced-skip-reads-time.md)
- [A9. An upgrade that wrote a join from its other side was accepted, and read stored orders as payments](bugs/bug-A9-sides-of-a-join.md)
- [AC1. One input exhausted each worker's heap](bugs/bug-AC1-input-exhausts-the-heap.md)
- [AC2. Nested empty Avro records hung a worker](bugs/bug-AC2-avro-empty-records.md)
- [AF1. The autoscaler rescales for bursts that it used to ride out](bugs/bug-AF1-the-autoscaler-follows-short-bursts.md)
- [AU1. After a full stop or a restore, windows and timers see broadcast tables as of its end](bugs/bug-AU1-windows-of-a-full-stop-get-later-rows.md)
- [AU1b. In a gap, the timers of an input that has grown get later rows](bugs/bug-AU1b-timers-of-a-grown-input-in-a-gap.md)
- [AU2. In a gap, a sender whose clock was always a little slow misses changes](bugs/bug-AU2-a-clock-that-was-always-slow-misses-changes.md)
- [AU3. After a node's clock has jumped, a `join` goes by timestamps](bugs/bug-AU3-a-join-goes-by-stamps-after-a-clock-jumps.md)
- [AU4. An input that grows while no controller runs is in a gap, although its worker runs](bugs/bug-AU4-a-growth-with-no-controller-is-a-gap.md)
- [B1. A broker with an empty disk became the leader, and the others erased their records](bugs/bug-B1-emptied-last-leader.md)
- [B2. A broker with an old disk voted at once, and acknowledged events were erased](bugs/bug-B2-old-broker-disk.md)
- [B3. A batch that a network cut held back was written again once the broker had forgotten its producer](bugs/bug-B3-held-back-batch.md)
- [BK1. A job from a savepoint joined its backlog with later rows](bugs/bug-BK1-restored-join-sees-later-rows.md)
- [BK2. `savepoint translate` printed a wrong offset for a compacted input](bugs/bug-BK2-translation-across-a-cleaned-gap.md)
- [BK3. `--start` was ignored for a stream whose aggregate is a table](bugs/bug-BK3-start-ignored.md)
- [BK4. After a savepoint was copied back, a deletion removed files that a job read](bugs/bug-BK4-deletion-after-a-copy-back.md)
- [BK5. A manifest that was cut short made every later savepoint hang](bugs/bug-BK5-short-manifest.md)
- [BK6. Refusals named the wrong instance, and then advised deleting the journal](bugs/bug-BK6-advice-for-the-wrong-instance.md)
- [BK7. A lost copy of the control log was never replaced](bugs/bug-BK7-lost-copy-of-the-control-log.md)
- [BK8. Remedies forgot the partitions that an input had gained](bugs/bug-BK8-remedies-forget-added-partitions.md)
- [BK9. `savepoint copy` reported success for an unusable copy](bugs/bug-BK9-copy-onto-a-damaged-file.md)
- [BT1. A broadcast row comes back when Kafka removes a tombstone that had other bytes](bugs/bug-BT1-broadcast-row-outlives-its-tombstone.md)
- [BT2. Events can meet a broadcast table whose topic has been created again and is not yet filled](bugs/bug-BT2-broadcast-topic-created-again.md)
- [BV1. A job that lists a busy broadcast table falls behind for good](bugs/bug-BV1-listing-a-busy-broadcast-table.md)
- [BV2. A timer in processing time stops broadcast lookups after an outage](bugs/bug-BV2-an-overdue-timer-stops-lookups.md)
- [BV3. A window that closes long after a pause sees an old broadcast table](bugs/bug-BV3-a-window-sees-an-old-table.md)
- [BV4. Replaced rows of a broadcast table keep their decoded values and exhaust the heap](bugs/bug-BV4-replaced-rows-keep-decoded-values.md)
- [BV5. A broadcast table that was created again is never shown if it keeps gaining keys](bugs/bug-BV5-refilled-table-that-keeps-growing.md)
- [BV6. With a steadily wrong clock, a backlog misses broadcast changes](bugs/bug-BV6-a-wrong-clock-in-a-backlog.md)
- [BV6a. A backlog believes a wrong clock that the job has not seen](bugs/bug-BV6a-a-wrong-clock-that-nobody-saw.md)
- [BV7. After a broadcast table is loaded in several passes, any restart stops the job](bugs/bug-BV7-no-history-after-several-passes.md)
- [BV8. A broadcast lookup behind a `keyBy` stops after an outage](bugs/bug-BV8-a-lookup-behind-a-key-by-stops.md)
- [BX1. During a stall, a failover read tens of megabytes of journal that were long out of date](bugs/bug-BX1-failover-reads-an-old-burst.md)
- [BX2. After many overtaking orders, a move spent its copy rate on requests that could bring nothing](bugs/bug-BX2-copy-rate-spent-on-nothing.md)
- [BX3. The simulator's progress check objected to two right runs, and took falling bytes for progress](bugs/bug-BX3-progress-checker-misjudges.md)
- [C1. The keys of the only upgraded worker stayed down, although spares with the new code were waiting](bugs/bug-C1-failover-in-mid-upgrade.md)
- [C10. A worker that had missed an upgrade was admitted beside code whose records it could not read](bugs/bug-C10-worker-that-missed-an-upgrade.md)
- [C11. After a refused `up --from-savepoint`, a local cluster could never be started again](bugs/bug-C11-refused-up.md)
- [C12. Workers with a longer `failure-timeout` than the controller's are fenced for ever](bugs/bug-C12-unequal-failure-timeouts.md)
- [C13. A forward jump of the leader's clock turns the schedule off](bugs/bug-C13-clock-jump-stops-the-schedule.md)
- [C14. After `reset-input` on a re-created topic, the load policy sees no load](bugs/bug-C14-no-load-after-reset-input.md)
- [C15. An import took a misspelt state name if the value was given as bytes](bugs/bug-C15-misspelt-state.md)
- [C2. A controller with other code wrote a "complete" savepoint that held none of the state, or crashed for ever](bugs/bug-C2-controller-with-other-code.md)
- [C3. `savepoint copy-unread` reordered a key's events, and its copies could expire or lose their timestamps](bugs/bug-C3-copy-unread.md)
- [C5. No job could be stopped at a savepoint, so the job that took over repeated results](bugs/bug-C5-stop-at-a-savepoint.md)
- [C6. A node took another job's controller for its own](bugs/bug-C6-another-jobs-controller.md)
- [C7. A job kept the input topic of its first controller, and was healthy while it ignored the topic that its code named](bugs/bug-C7-first-controllers-input.md)
- [C8. After `accept-store`, the savepoint that a job still read was shown as unused](bugs/bug-C8-lost-claim.md)
- [C9. A job that was restored on other partitions could not start once its unused savepoint was deleted](bugs/bug-C9-early-deletion.md)
- [CD5. One call with no cut took the cuts of other keys' late timers](bugs/bug-CD5-a-backfill-takes-the-cut-of-other-timers.md)
- [CD6. A new broadcast table has no ticks until the controllers have the new code](bugs/bug-CD6-a-first-broadcast-table-before-the-controllers-have-it.md)
- [CD8. An unanswered question made timers pass a readable backlog](bugs/bug-CD8-timers-pass-a-readable-backlog.md)
- [CH1. A change that drops a join lost the events that it held](bugs/bug-CH1-dropped-join.md)
- [CH2. Held events were decoded with a new codec](bugs/bug-CH2-held-format.md)
- [CH3. A replacing stage read records again](bugs/bug-CH3-start-latest.md)
- [CH4. A kept join answered with the rows of a dropped table](bugs/bug-CH4-replaced-table.md)
- [CH5. Held events were late in a new window](bugs/bug-CH5-held-late.md)
- [CH6. A stage that replaced another repeated its results if no kept stage followed](bugs/bug-CH6-explicit-start-reads-again.md)
- [CI1. A quiet worker called a sound broker slow](bugs/bug-CI1-a-poll-makes-a-broker-slow.md)
- [CI2. A controller that had stood still blamed the network](bugs/bug-CI2-a-paused-leader-blames-the-network.md)
- [CK1. `--keep-savepoints` deleted newer savepoints after the clock went back](bugs/bug-CK1-expiry-goes-by-the-clock.md)
- [CK2. A schedule undid a confirmed rescale after the clock was briefly ahead](bugs/bug-CK2-clock-ahead-undoes-a-rescale.md)
- [CK3. A node did not dial Kafka again after its clock was set back](bugs/bug-CK3-no-dial-after-the-clock-goes-back.md)
- [CL1. An output's keys changed their bytes with the rest of their file](bugs/bug-CL1-output-keys-move.md)
- [CL10. A serde's closed connection made dead letters](bugs/bug-CL10-serde-outage.md)
- [CL11. A soft-deleted reference made a record wait for ever](bugs/bug-CL11-avro-deleted-reference.md)
- [CL12. Two versions of one Avro reference stopped the job](bugs/bug-CL12-two-versions-of-a-reference.md)
- [CL13. Two spellings of a key had two states in a job's first stage](bugs/bug-CL13-spellings-of-a-key.md)
- [CL14. An output's keys moved if somebody else registered their new schema](bugs/bug-CL14-key-id-registered-by-others.md)
- [CL15. The Connect example turned a NULL into its column's default](bugs/bug-CL15-connect-null-as-default.md)
- [CL16. A join could keep the older row of two spellings](bugs/bug-CL16-two-spellings-of-a-row.md)
- [CL17. A join by arrival took two spellings of a key for one sender](bugs/bug-CL17-two-spellings-taken-for-one-sender.md)
- [CL2. With named ids, a key's state started afresh under a second id](bugs/bug-CL2-named-ids-split-a-key.md)
- [CL3. Protobuf values were cut to the job's types](bugs/bug-CL3-protobuf-cut-to-fit.md)
- [CL4. Avro read text as a decimal's bytes](bugs/bug-CL4-avro-unit-on-one-side.md)
- [CL5. Named Avro schemas were not checked for units](bugs/bug-CL5-named-ids-change-a-scale.md)
- [CL6. A broadcast table ignored a tombstone whose key had a schema id that was being looked up](bugs/bug-CL6-broadcast-tombstone-with-a-new-id.md)
- [CL7. A deleted row of a broadcast table came back after a restart, if its tombstone spelt the key differently](bugs/bug-CL7-deleted-broadcast-row-returns.md)
- [CL8. A Protobuf key with an unknown field was another key](bugs/bug-CL8-protobuf-key-gains-a-field.md)
- [CL9. A nested message behind a map was taken for its neighbour](bugs/bug-CL9-protobuf-nested-after-a-map.md)
- [CM1. After a move during a stall, results waited for a controller though Kafka and both workers were well](bugs/bug-CM1-hold-needs-a-controller.md)
- [CM2. A few stalled output partitions stopped every range of a worker](bugs/bug-CM2-stalls-stop-every-range.md)
- [CM3. A stall made a commit that was too large for the read quota, so a failover could not end](bugs/bug-CM3-commit-too-large-for-a-quota.md)
- [CM4. A rescale while an output had too few replicas got the old owners fenced](bugs/bug-CM4-too-few-replicas-fence-workers.md)
- [CN1. `rescale --wait` can exit with 0 in mid-move](bugs/bug-CN1-rescale-wait-ends-in-mid-move.md)
- [CN2. A failover just before a shrink leaves the saved working set unused](bugs/bug-CN2-a-spare-hides-the-saved-working-set.md)
- [CN3. At a scheduled growth, `wanted_machines` falls back for a moment](bugs/bug-CN3-wanted-machines-dips-at-a-scheduled-growth.md)
- [CN4. A leader that is cut off from Kafka breaks reads through other nodes](bugs/bug-CN4-a-cut-off-leader-breaks-reads.md)
- [CN5. A failure in a shrink leaves the job short of workers, while a sound one leaves](bugs/bug-CN5-a-failure-in-a-shrink-leaves-the-job-short.md)
- [CO1. After a move, a timer fired twice](bugs/bug-CO1-a-timer-fires-twice.md)
- [CO2. An event ran before its key's timer that was due when it was set](bugs/bug-CO2-an-event-passes-a-due-timer.md)
- [CO3. An input that grew in a backlog made busy keys look silent](bugs/bug-CO3-growth-in-a-backlog.md)
- [CP1. Compaction was cut down to single hashes](bugs/bug-CP1-compaction-cut-to-single-hashes.md)
- [CT1. `reset-input --to latest` dropped the first half of a transaction](bugs/bug-CT1-reset-splits-a-transaction.md)
- [CT10. Under load, a read shows entries that had expired at the offset that it names](bugs/bug-CT10-a-read-shows-entries-that-had-expired.md)
- [CT11. Commands that print JSON pass a key's C1 control characters to the terminal](bugs/bug-CT11-control-characters-reach-the-terminal.md)
- [CT12. An accepted upgrade stranded the keys that had a null](bugs/bug-CT12-an-upgrade-strands-keys.md)
- [CT1b. A table loses a row that is deleted under one spelling and written under another](bugs/bug-CT1b-a-respelt-row-is-lost.md)
- [CT2. A rejected Kafka login counted as "the topic is gone"](bugs/bug-CT2-rejected-login-taken-for-a-lost-topic.md)
- [CT2b. `joinAsOf` loses rows and revives deleted ones if their keys have two spellings](bugs/bug-CT2b-as-of-tombstones-go-by-arrival.md)
- [CT3. Deleting a savepoint deleted the notes of its `copy-unread`](bugs/bug-CT3-deletion-takes-the-note-of-a-copy.md)
- [CT3b. A topic that is joined with itself keeps no order between spellings](bugs/bug-CT3b-a-topic-joined-with-itself-keeps-no-order.md)
- [CT4. A damaged copy of the control log, or a lost note of a stop, was never mended](bugs/bug-CT4-damaged-copy-and-lost-stop.md)
- [CT4a. A rescale split the keys of a serde](bugs/bug-CT4a-a-rescale-splits-a-serdes-keys.md)
- [CT4b. A serde that does not sort gives equal keys two states](bugs/bug-CT4b-a-serdes-map-in-two-orders.md)
- [CT5. The limit on waiting moves also refused `drain`](bugs/bug-CT5-queue-of-moves-refuses-a-drain.md)
- [CT5a. Two spellings of a key in one partition changed places](bugs/bug-CT5a-spellings-in-one-partition-change-places.md)
- [CT5b. After a growth to no multiple, two spellings in one partition can change places](bugs/bug-CT5b-spellings-change-places-after-a-growth.md)
- [CT6. One offline partition of the journal kept a worker from joining](bugs/bug-CT6-offline-journal-keeps-workers-out.md)
- [CT6a. A re-keyed stage made dead letters of records over 2.1 MB](bugs/bug-CT6a-large-records-become-dead-letters.md)
- [CT7. `certs` made its directory with mode 0755](bugs/bug-CT7-certs-directory-is-open.md)
- [CT7b. A read of a re-keyed stage names another topic's offset](bugs/bug-CT7b-a-read-names-another-topics-offset.md)
- [CT8. In a re-keyed stage, one blocked record prevents savepoints](bugs/bug-CT8-a-blocked-record-prevents-savepoints.md)
- [CT9. In a re-keyed stage, `timers().isLate` can be false for a late event](bugs/bug-CT9-is-late-is-false-in-a-rekeyed-stage.md)
- [CV1. A second step back of the clock undid a confirmed rescale](bugs/bug-CV1-second-step-back.md)
- [CV2. A range that has just moved while it was quiet cannot go back](bugs/bug-CV2-no-going-back-after-a-quiet-move.md)
- [CX1. One broker that was behind could hide an output's growth](bugs/bug-CX1-one-broker-hides-a-grown-output.md)
- [CX2. An exception in a remedy's assessment ended the leader if it came after Kafka had answered](bugs/bug-CX2-late-exception-in-an-assessment.md)
- [CX3. After a change of the graph, a local cluster waited for a controller that had gone](bugs/bug-CX3-gone-guest-holds-the-feature-level.md)
- [CX4. A drain gave ranges to a worker that had had SIGTERM](bugs/bug-CX4-drain-into-a-stopping-worker.md)
- [CX5. After a recovery of the control log, a range could go back to a snapshot that had been collected](bugs/bug-CX5-recovered-fallback-without-its-runs.md)
- [CX6. `rebalance` and `split` planned over workers that had had SIGTERM](bugs/bug-CX6-rebalance-onto-a-stopping-worker.md)
- [D1. A broker whose log had been deleted by hand led it, and the others erased theirs](bugs/bug-D1-log-deleted-by-hand.md)
- [D2. Two old disks among five voters erased what the quorum had committed](bugs/bug-D2-two-old-disks-of-five.md)
- [D3. A log with a torn segment before its last was taken to be whole](bugs/bug-D3-torn-earlier-segment.md)
- [D4. A `--give-up` that was left in a script gave up a broker that had come back](bugs/bug-D4-give-up-left-in-a-script.md)
- [E1. Nothing was collected while a savepoint waited for its cut](bugs/bug-E1-no-collection-while-a-savepoint-waits.md)
- [E10. The directories above a local cluster's are not checked](bugs/bug-E10-directories-above-a-cluster.md)
- [E11. Other users can read `cluster.json` in a directory that was open already](bugs/bug-E11-cluster-record-is-readable.md)
- [E12. A partition passes for idle while its events wait behind slow writes](bugs/bug-E12-idle-behind-slow-writes.md)
- [E2. A slow worker with new code could not join a busy job](bugs/bug-E2-trial-that-never-ends.md)
- [E20. A worker published nothing for a minute when its commits slowed down](bugs/bug-E20-silence-when-commits-slow-down.md)
- [E21. In the check of the promises, one broker led every partition](bugs/bug-E21-one-broker-led-everything.md)
- [E3. A partition whose followers had stalled passed for idle](bugs/bug-E3-idle-while-followers-stall.md)
- [E4. A deposed broker made an idempotent producer write a batch twice](bugs/bug-E4-deposed-broker-makes-a-producer-repeat.md)
- [E40. A worker's own retry repeats a batch in a wiped partition](bugs/bug-E40-retry-into-a-wiped-partition.md)
- [E41. A job from a savepoint adopted a grown output unasked](bugs/bug-E41-restore-adopts-a-grown-output.md)
- [E5. A view that is too large times out before it is refused](bugs/bug-E5-large-view-times-out.md)
- [E6. A lost commit's results that arrive after the check are doubled](bugs/bug-E6-lost-commits-results-arrive-late.md)
- [E7. After `replace-journal`, an output's loss of earlier results goes unseen](bugs/bug-E7-replace-journal-drops-receipts.md)
- [E8. An old file with only part of a range is overwritten from a damaged store](bugs/bug-E8-partial-old-file-is-overwritten.md)
- [E9. Deletions above a saved working set are not merged away within a day](bugs/bug-E9-deletions-above-a-working-set.md)
- [EA1. Some checks had been eased after they failed](bugs/bug-EA1-checks-eased-after-failures.md)
- [EF1. A slightly late link can get its worker fenced at once](bugs/bug-EF1-one-slow-commit-fences-a-worker.md)
- [ER1. Timing can still decide whether an erasure drops a late record](bugs/bug-ER1-erasure-without-a-sound-mark.md)
- [EV1. With a `noexec` temporary directory, sound input was taken for damage](bugs/bug-EV1-noexec-taken-for-damage.md)
- [F10. A node did not start if `request.timeout.ms` was above 8 s](bugs/bug-F10-long-request-timeout.md)
- [F11. `tidewater chaos --job shop` gave no verdict if no savepoint was completed](bugs/bug-F11-no-verdict-without-a-savepoint.md)
- [F12. `tidewater chaos` could end in `expired-output` with no verdict](bugs/bug-F12-no-verdict-after-expired-output.md)
- [F2. A backlog of small zstd batches had a healthy worker fenced again and again](bugs/bug-F2-backlog-fence-loop.md)
- [F4. A rescale fenced every healthy worker that had a record waiting for an offline output](bugs/bug-F4-release-behind-output.md)
- [F5. A leader that hears the workers but cannot reach them fences them all](bugs/bug-F5-leader-that-cannot-reach-workers.md)
- [F7. A partition gives no results while the job is called healthy](bugs/bug-F7-healthy-while-an-output-hangs.md)
- [F8. A worker that cannot reach Kafka or the store is given work](bugs/bug-F8-work-for-a-worker-that-is-cut-off.md)
- [F9. While any partition of any output is offline, a worker that joins processes nothing](bugs/bug-F9-joining-while-an-output-is-offline.md)
- [FB1. The chaos test damaged a repaired object when it ended its flipped bits](bugs/bug-FB1-ending-a-fault-damaged-a-repaired-object.md)
- [FC3. A leader that dies in a savepoint can stop a job for several timeouts](bugs/bug-FC3-a-leader-that-dies-in-a-savepoint-stops-the-job.md)
- [FC4. A backdated change beats a later one if it is read last](bugs/bug-FC4-a-backdated-change-wins-if-it-is-read-last.md)
- [FJ1. Across a growth in a gap, a sender's last change loses if its timestamp goes back](bugs/bug-FJ1-stamps-overrule-a-growth-in-a-gap.md)
- [FJ2. After a restore, a backdated change loses to one that is in the savepoint](bugs/bug-FJ2-a-backdated-change-loses-to-a-saved-one.md)
- [FJ3. With the topic of ticks missing, a backlog moved at 0.6 MB/s](bugs/bug-FJ3-a-missing-topic-of-ticks-slows-a-backlog.md)
- [FK1. A range's other keys wait while a join by foreign key sends a large change](bugs/bug-FK1-other-keys-wait-for-a-large-change.md)
- [FK2. In a re-keyed stage, the watermark went back after a late event](bugs/bug-FK2-a-late-event-raised-the-watermark.md)
- [FL1. A backlog of a few seconds can move a quarter of a large job's state](bugs/bug-FL1-a-passing-backlog-moves-the-fleet.md)
- [FL1b. A plain rescale stopped all results while a partition was quiet](bugs/bug-FL1b-a-move-waits-for-idleness.md)
- [FL2. When many links to the brokers are slow, workers are fenced in vain](bugs/bug-FL2-slow-links-fence-many-workers.md)
- [FL20. After a restart of thousands of workers, the controllers depose each other](bugs/bug-FL20-leaders-depose-each-other.md)
- [FL21. One silent member stops all collection](bugs/bug-FL21-a-silent-member-stops-collection.md)
- [FL3. A slow store made failovers read every output partition](bugs/bug-FL3-failovers-read-every-output.md)
- [FL4. Each failover after an election reads the outputs' last minutes again](bugs/bug-FL4-each-failover-reads-the-outputs-again.md)
- [FL5. A whole restart made its plan while most workers were still waiting to join](bugs/bug-FL5-restart-planned-too-soon.md)
- [FR1. A table that is written round robin still loaded stale rows](bugs/bug-FR1-a-round-robin-table-loads-stale-rows.md)
- [FR2. The note of a row's last change could make a later change lose](bugs/bug-FR2-a-note-outlives-its-reading.md)
- [FR5b. A backdated change that follows within 20 ms can lose](bugs/bug-FR5b-two-ranges-race-with-a-rows-changes.md)
- [FT2. Imported held records came after their keys' later events](bugs/bug-FT2-imported-held-records-come-late.md)
- [FT2b. A new input's lookup behind a `keyBy` stops for `order-join`](bugs/bug-FT2b-a-new-flow-inherits-a-tables-past.md)
- [FT3. A serde that does not sort passes its trial if a key's accessor copies a set of enums](bugs/bug-FT3-an-accessor-copies-enums.md)
- [FT4b. If a grown input's backlog runs into a gap, the gap's windows get later rows](bugs/bug-FT4b-the-last-tick-before-a-gap.md)
- [FU4. An import with `--start latest` never reads the table of an erasure that it adds](bugs/bug-FU4-latest-passes-over-an-added-erasures-table.md)
- [FY2. A hand-written stage waits at a key's unread field even if it uses neither the key nor state](bugs/bug-FY2-a-stateless-function-waits-at-a-key.md)
- [FY5. If the workers are upgraded before the controllers, a later change of a JSON key's bytes is not refused](bugs/bug-FY5-no-prints-if-workers-are-upgraded-first.md)
- [FY8. The check of a key's unread fields blocked two kinds of sound job](bugs/bug-FY8-the-check-of-key-fields-blocks-sound-jobs.md)
- [G1. A leader that woke from a freeze could trim a replaced journal](bugs/bug-G1-trim-of-a-replaced-journal.md)
- [G10. A worker missed a fence that lay at the offset of a lost commit](bugs/bug-G10-fence-in-the-place-of-a-lost-commit.md)
- [G11. An offline output was asked again and again for every fenced term](bugs/bug-G11-offline-output-asked-for-every-term.md)
- [G20. A commit that was held up landed behind a fence, and counted](bugs/bug-G20-held-commit-lands-behind-the-fence.md)
- [G21. A worker missed a fence in a lost commit's place once that was trimmed](bugs/bug-G21-trimmed-fence-in-the-place-of-a-lost-commit.md)
- [G22. On Kafka 3.9 a failover took a restarted journal for one that could have lost nothing](bugs/bug-G22-lost-journal-tail-on-kafka-3-9.md)
- [G23. A failover waited for a worker that was known to be gone, and afresh under each leader](bugs/bug-G23-needless-wait-for-last-batches.md)
- [G24. A leader missed a claim that lay at the offset of a lost record](bugs/bug-G24-claim-in-the-place-of-a-lost-record.md)
- [G40. A wide job's next leader did not look for a lost commit's late results](bugs/bug-G40-late-results-forgotten-by-the-next-leader.md)
- [G5. A large fleet that restarted could fill the control log with unchecked outputs](bugs/bug-G5-unchecked-outputs-fill-the-control-log.md)
- [G6. A journal's lost tail doubled results if an output stayed offline for over a minute](bugs/bug-G6-offline-output-and-a-lost-journal-tail.md)
- [G7. `--recover-job` woke a job that had stopped for good](bugs/bug-G7-recovery-forgets-a-stop.md)
- [G8. An output's second, deeper loss went unnoticed](bugs/bug-G8-second-loss-of-an-output.md)
- [GL1. A kept join kept the rows of an operator that was replaced](bugs/bug-GL1-rows-of-a-replaced-operator.md)
- [GL2. Timers that one change dropped stopped the windows behind a join that the next one added](bugs/bug-GL2-dropped-timers-in-a-later-join.md)
- [GL3. An export dropped schema verdicts and records that give no time](bugs/bug-GL3-export-drops-verdicts.md)
- [GL4. Two workers could write one key of an output with different bytes](bugs/bug-GL4-getters-in-an-outputs-key.md)
- [GL5. A join that started from a rewound export did not load its table first](bugs/bug-GL5-rewound-export.md)
- [GL6. A refusal advised giving up state that `OneSchemaKeys` would have kept](bugs/bug-GL6-advice-to-abandon-moved-state.md)
- [GL7. Bare Protobuf read a sender's list as its last element](bugs/bug-GL7-list-read-as-its-last-element.md)
- [GR1. Sound records were rejected if their number of partitions had lasted only a moment](bugs/bug-GR1-sound-records-of-a-brief-number.md)
- [GR2. After a growth, some misplaced records were counted](bugs/bug-GR2-stray-counted-after-a-growth.md)
- [GR3. A join gave outdated rows until it noticed that its table had gained partitions](bugs/bug-GR3-stale-row-of-a-growing-table.md)
- [GR4. A change of the graph began over a minute late](bugs/bug-GR4-trial-that-waits-for-a-trimmed-span.md)
- [GR5. After a growth, a range that read its input again could take a key's later record first](bugs/bug-GR5-open-gate-after-a-rewind.md)
- [GT1. Just after a growth, a range can take a watched time for a gap](bugs/bug-GT1-a-false-gap-just-after-a-growth.md)
- [GX1. A restore onto more partitions forgot a load's pending tombstones](bugs/bug-GX1-restore-drops-pending-tombstones.md)
- [GX2. A savepoint forgot a confirmed skip](bugs/bug-GX2-savepoint-forgets-a-skip.md)
- [GX3. An upgrade was asked about a join whose sides are different stages](bugs/bug-GX3-same-fields-asked-of-different-stages.md)
- [GX4. An answer without `Last-Modified` made the store look exchanged](bugs/bug-GX4-answer-without-last-modified.md)
- [GX5. A second reader could append its topic's whole history to an output again](bugs/bug-GX5-second-reader-repeats-an-output.md)
- [GX6. A start at a group's offsets could leave a new join's table short](bugs/bug-GX6-group-start-leaves-a-table-short.md)
- [GX7. An import's `--start latest` skipped a new table's rows](bugs/bug-GX7-import-skips-a-new-table.md)
- [H1. A skipped record comes late if the journal's broker was a few minutes ahead](bugs/bug-H1-skip-and-a-stamp-that-is-ahead.md)
- [H2. A held-back batch stayed good for too long if a node and the journal's broker shared a wrong clock](bugs/bug-H2-node-and-broker-share-a-wrong-clock.md)
- [H20. A wrong clock that a worker shared with its journal's broker expired state and made events late](bugs/bug-H20-worker-and-journal-share-a-wrong-time.md)
- [H21. A record was published twice after a leader came back in an unclean election](bugs/bug-H21-floor-outlasts-an-earlier-leader.md)
- [H22. Probes of clocks stay in journal partitions that no term uses](bugs/bug-H22-probes-in-unused-journals.md)
- [H3. Expired producer state is believed once compaction has been turned off](bugs/bug-H3-state-of-a-topic-that-was-compacted.md)
- [H4. A broker that is behind lets a job go on with an output's old number of partitions](bugs/bug-H4-lagging-broker-hides-a-growth.md)
- [H5. An orderly stop leaves results in doubt if the controller is stopped right after the workers](bugs/bug-H5-controller-stopped-right-after-its-workers.md)
- [HL1. A change of the graph can give a blocked partition's backlog later broadcast rows](bugs/bug-HL1-later-rows-after-a-change-of-the-graph.md)
- [HL2. A savepoint can have records that wait for their turns](bugs/bug-HL2-a-savepoint-with-held-records.md)
- [I1. A worker that came back after many failures could take from a dozen others](bugs/bug-I1-many-sources.md)
- [I10. On Kafka 3.9 an output's lost tail could go unreported](bugs/bug-I10-lost-output-tail-on-kafka-3-9.md)
- [I2. One broker's wrong clock stopped a job with a time to live once a worker restarted](bugs/bug-I2-brokers-clock-blocks-a-new-worker.md)
- [I20. Pledges left out a replica that an unclean election could choose](bugs/bug-I20-pledges-and-an-unclean-election.md)
- [I3. A failover waits while the leading controller is cut off from an output's broker](bugs/bug-I3-leader-cut-from-an-output.md)
- [I4. Slow disks keep a cluster of `tidewater broker` from serving](bugs/bug-I4-slow-disks-close-brokers.md)
- [I5. A broker whose copy of the quorum's log lost a long tail serves nobody for a while](bugs/bug-I5-lease-awaits-a-lost-tail.md)
- [I6. A disk's probe, and late copies of the control state, were never deleted](bugs/bug-I6-files-that-nobody-deleted.md)
- [I7. A first call to a distant broker could fail with "no leader"](bugs/bug-I7-no-leader-from-an-earlier-question.md)
- [IW1. The wait for senders was counted from an outage's last failed read](bugs/bug-IW1-wait-counted-from-the-last-failure.md)
- [IW2. A restart with empty disks waited for workers that were all there](bugs/bug-IW2-restart-waits-for-nobody.md)
- [IW9. The alarms' simulation gave up during a new owner's wait for senders](bugs/bug-IW9-alarms-give-up-during-the-wait-for-senders.md)
- [J1. Sorting sets in JSON broke sound types](bugs/bug-J1-sorted-sets-broke-sound-types.md)
- [J2. A flow with two branches failed on records with no usable hash](bugs/bug-J2-fingerprint-needs-a-hash.md)
- [JB1. A new job skipped rows that were deleted later](bugs/bug-JB1-deleted-rows-skipped.md)
- [JB2. `join` lacked a row that was deleted between the job's creation and its first read](bugs/bug-JB2-deleted-before-the-first-read.md)
- [JB3. A broadcast table that had once been too large stopped its stages even after its rows were deleted](bugs/bug-JB3-broadcast-table-once-too-large.md)
- [JB4. A broadcast table with two partitions counted its deleted rows](bugs/bug-JB4-broadcast-table-counts-deleted-rows.md)
- [JB5. With `erasedBy` and allowed lateness, one input gave different invoices in calm and after a restart](bugs/bug-JB5-erasure-differs-in-a-backlog.md)
- [JB6. A record that was rejected after a look at a broadcast table moved the watermark](bugs/bug-JB6-rejected-by-a-broadcast-table.md)
- [JB7. The test kit gave a join's first backlog later rows than a cluster does](bugs/bug-JB7-first-backlog-in-the-test-kit.md)
- [JB8. `erasedBy` on a compacted table blocked the job, against the manual and with no word of why](bugs/bug-JB8-erasure-by-a-compacted-table.md)
- [JQ1. After a node's clock has jumped, a join by arrival can give a later row while the ticks are offline](bugs/bug-JQ1-a-join-asks-after-clocks-have-jumped.md)
- [JX1. Compaction among later changes stopped a broadcast lookup](bugs/bug-JX1-a-gap-among-later-changes.md)
- [JX2. A paused worker took its last broadcast row for the predecessor of the next](bugs/bug-JX2-compaction-overtakes-a-paused-worker.md)
- [JX3. After a failover, a `join` believed a timestamp that the last owner knew to be too early](bugs/bug-JX3-a-new-owner-forgets-a-confirmed-end.md)
- [JX4. A backlog ignored a small error of a clock that calm had shown](bugs/bug-JX4-a-small-steady-error-of-a-clock.md)
- [JX5. A new partition's first events can see a later broadcast table](bugs/bug-JX5-a-new-partitions-first-events.md)
- [K10. One event from the future made its partition late for good](bugs/bug-K10-event-from-the-future.md)
- [K11. A job that was made while a broker restarted got too few replicas](bugs/bug-K11-few-replicas.md)
- [K12. The lost tail of a dead worker's journal doubled results](bugs/bug-K12-lost-journal-tail.md)
- [K13. On a Kafka that was made again, the job starts empty beside its own files](bugs/bug-K13-empty-start-on-a-new-kafka.md)
- [K14. Compaction of an input dropped acknowledged events](bugs/bug-K14-compacted-input.md)
- [K16. One record that exhausts the heap kills every worker, and nothing names it](bugs/bug-K16-record-that-exhausts-the-heap.md)
- [K17. A view that hangs lets a reader kill one worker with each read](bugs/bug-K17-view-that-hangs.md)
- [K18. A busy worker hung if a call was parked inside `synchronized`](bugs/bug-K18-parked-inside-synchronized.md)
- [K19. A worker is left active with no ranges](bugs/bug-K19-active-worker-with-no-ranges.md)
- [K2. A copy of the store passed for the store for ever](bugs/bug-K2-store-copy.md)
- [K20. Deleted state kept its space and its bytes](bugs/bug-K20-deleted-state-keeps-its-space.md)
- [K21. After an output gains partitions, keys go to the wrong one](bugs/bug-K21-grown-output.md)
- [K22. Five defects that a new user meets](bugs/bug-K22-five-defects-for-a-new-user.md)
- [K23. A batch is repeated if its topic is wiped while a copy is on its way](bugs/bug-K23-wiped-topic-and-a-late-batch.md)
- [K24. A record that an operator skipped can still appear, out of order](bugs/bug-K24-skipped-record-comes-late.md)
- [K26. A compacted output repeats batches if the brokers forget producers in under a day](bugs/bug-K26-compacted-output-and-short-expiry.md)
- [K27. An output that lost its tail lost results in silence](bugs/bug-K27-lost-output-tail.md)
- [K28. A watermark could pass the first records of a new partition that only one broker had](bugs/bug-K28-growth-known-to-one-broker.md)
- [K29. One broker's wrong clock can let a batch in twice](bugs/bug-K29-a-brokers-wrong-clock.md)
- [K3. A worker's clock that jumped deleted state and fired timers](bugs/bug-K3-clock-jump-expires-state.md)
- [K30. A stranger's record was taken as the job's own](bugs/bug-K30-strangers-record-between-stages.md)
- [K31. A savepoint with no topic id is restored on any topic of that name](bugs/bug-K31-savepoint-with-no-topic-id.md)
- [K32. A savepoint's objects could be deleted with no warning](bugs/bug-K32-savepoint-objects-deleted-unseen.md)
- [K33. A lost journal cost all state since the last savepoint if any worker had stopped](bugs/bug-K33-lost-journal-and-a-stopped-worker.md)
- [K34. Records between stages expired after a week, read or not](bugs/bug-K34-expiry-between-stages.md)
- [K36. In a one-way upgrade, ranges wait if every new worker dies, and the upgrade cannot be undone](bugs/bug-K36-one-way-upgrades.md)
- [K37. An upgrade can misread state that is not declared, or whose format changed under the same name](bugs/bug-K37-unchecked-state.md)
- [K38. A skip of a timer was never spent, and then skipped another](bugs/bug-K38-timer-skip-never-spent.md)
- [K39. A join did not wait for its table](bugs/bug-K39-join-before-its-table.md)
- [K4. An input that lost its tail had new records skipped](bugs/bug-K4-lost-input-tail.md)
- [K40. A read by key showed state that had expired](bugs/bug-K40-reads-show-expired-state.md)
- [K41. Spares ran a job's code on real records, with all its own effects](bugs/bug-K41-spares-repeat-effects.md)
- [K42. A call that hangs only on old state blocks a sound record](bugs/bug-K42-hang-on-old-state.md)
- [K43. A sick worker keeps its ranges](bugs/bug-K43-sick-worker-keeps-its-ranges.md)
- [K44. A store that was always slower than the fixed timeouts stopped the job for good](bugs/bug-K44-store-slower-than-the-timeouts.md)
- [K46. The promise of 500 ms was missed in recorded runs, and at 2 TB](bugs/bug-K46-latency-not-shown-at-size.md)
- [K47. A stolen key cannot be revoked, and handshakes share a thread with heartbeats](bugs/bug-K47-stolen-keys-and-handshake-floods.md)
- [K48. A node whose clock is outside its certificate's dates exits](bugs/bug-K48-clock-outside-the-certificate.md)
- [K49. A controller that died while it repartitioned a savepoint left files for ever](bugs/bug-K49-files-of-a-dead-repartitioning.md)
- [K5. Damage in the store went unseen, and a restart destroyed the last good copy](bugs/bug-K5-damage-in-the-store-goes-unseen.md)
- [K51. On Kafka 3.9 an emptied voter cannot join, and a lone copy's lost tail cannot be seen](bugs/bug-K51-kafka-3-9-and-lost-disks.md)
- [K59. The `quota` fault had been made milder](bugs/bug-K59-milder-quota.md)
- [K6. A purged control log cost all state since the last savepoint](bugs/bug-K6-purged-control-log.md)
- [K60. `deposed-broker` was made milder, and has never caught the bug that it is for](bugs/bug-K60-deposed-broker-never-caught-its-bug.md)
- [K61. `lost-objects` tested only workers that had just restarted](bugs/bug-K61-lost-objects-on-fresh-workers.md)
- [K62. The `slow-follower` check could be nearly empty](bugs/bug-K62-slow-follower-check-nearly-empty.md)
- [K63. Failed fault runs that have no explanation](bugs/bug-K63-unexplained-failed-runs.md)
- [K64. The model of outputs lacks the publisher's shortcut](bugs/bug-K64-model-of-outputs-is-behind.md)
- [K65. The simulator's seed 10611728 does not catch up within its minute](bugs/bug-K65-seed-10611728.md)
- [K66. Changes to fault tests had had no second reader](bugs/bug-K66-changed-tests-with-no-second-reader.md)
- [K67. Checkers that excuse more than the fault explains](bugs/bug-K67-checkers-that-excuse-too-much.md)
- [K68. Faults and set-ups that no test has](bugs/bug-K68-faults-that-no-test-has.md)
- [K7. A worker that was frozen together with its clocks published a result again, out of order](bugs/bug-K7-frozen-clocks.md)
- [K9. An upgrade that renamed a record's field was accepted, and every total started from zero](bugs/bug-K9-renamed-field.md)
- [KB1. A cut from Kafka made timers pass saved events](bugs/bug-KB1-timers-in-a-cut-from-kafka.md)
- [KB2. One open transaction made timers pass saved events](bugs/bug-KB2-timers-and-an-open-transaction.md)
- [KB2a. After Kafka had lost a tail, timers passed what it took next](bugs/bug-KB2a-timers-and-a-lost-tail.md)
- [KB3. A worker whose clock is 0.7 s fast spoils a join's restart](bugs/bug-KB3-a-fast-worker-spoils-a-joins-restart.md)
- [KB4. A subject's first schema that was linked late was misread, and kept](bugs/bug-KB4-a-late-schema-is-misread.md)
- [KB5. Timers of very long keys with a shared prefix exhaust a restarted worker's heap](bugs/bug-KB5-timers-with-a-long-shared-prefix-exhaust-the-heap.md)
- [KB6. An outage of Kafka of over three minutes stops a `join`](bugs/bug-KB6-a-long-outage-of-kafka-stops-a-join.md)
- [KB7. One late record in a sparse backlog stops its partition](bugs/bug-KB7-a-straggler-stops-a-sparse-backlog.md)
- [KB8. Recurring stalls of Kafka keep an idle window open, and `status` says healthy](bugs/bug-KB8-recurring-stalls-keep-an-idle-window-open.md)
- [KN1. A `join` showed an event that was held up a row from after it](bugs/bug-KN1-held-up-event-sees-a-later-row.md)
- [KN10. Raising `delete.retention.ms` hid a missed tombstone](bugs/bug-KN10-raised-retention.md)
- [KN11. A JSON field in an envelope of an unknown name was read as null](bugs/bug-KN11-envelope-of-unknown-name.md)
- [KN12. Some results depend on timing](bugs/bug-KN12-results-that-depend-on-timing.md)
- [KN12a. A correction that has waited can show later ones too](bugs/bug-KN12a-corrections-that-show-later-records.md)
- [KN12b. With a time field and `idleAfter`, timing decides which records see a table's late change](bugs/bug-KN12b-timing-decides-who-sees-a-late-change.md)
- [KN1a. A `join` does not notice every late delivery](bugs/bug-KN1a-delivery-later-than-rows-are-kept.md)
- [KN2. A pause changed a `join`'s answers if events had old timestamps](bugs/bug-KN2-old-stamps-in-a-backlog.md)
- [KN20. With no controller and no store, an output's first result under another key waits](bugs/bug-KN20-first-scattered-result-waits.md)
- [KN21. A growth during the load of a grown table blocked a new job for good](bugs/bug-KN21-growth-in-a-load.md)
- [KN23. Three things that are unexplained at size](bugs/bug-KN23-unexplained-at-size.md)
- [KN24. After an election, a failover waited for a stalled output](bugs/bug-KN24-failover-waits-for-a-stalled-output.md)
- [KN25. Brokers seemed to use much processor time because clocks were shifted](bugs/bug-KN25-brokers-cpu-with-shifted-clocks.md)
- [KN26. Ownership did not switch at once](bugs/bug-KN26-turns-put-off-the-switch.md)
- [KN2a. A backlog does not show that an event's timestamp is too early](bugs/bug-KN2a-arrival-in-a-backlog.md)
- [KN3. At feature level 0, a pause gave a `join` wrong rows](bugs/bug-KN3-join-at-feature-level-0.md)
- [KN4. After a pause, a broadcast table prices events by a later change](bugs/bug-KN4-broadcast-has-only-latest-rows.md)
- [KN4a. Behind a `keyBy`, a backlog can see a later broadcast table](bugs/bug-KN4a-merged-partitions-see-a-later-table.md)
- [KN4b. A window's result in a backlog could see a later broadcast table](bugs/bug-KN4b-timer-in-a-backlog.md)
- [KN4c. A timer in a backlog saw a later broadcast table if an added partition stood still](bugs/bug-KN4c-a-partition-that-stands-still.md)
- [KN4d. After a crash or a move, a timer could see a later broadcast table](bugs/bug-KN4d-a-commit-ahead-of-its-steps.md)
- [KN4e. After many batches of another range, a timer could see a later broadcast table](bugs/bug-KN4e-many-batches-of-another-range.md)
- [KN4f. A timer in processing time made other calls see a later broadcast table](bugs/bug-KN4f-timers-in-processing-time.md)
- [KN4g. A sender that had yet to learn of a growth made a backlog see a later broadcast table](bugs/bug-KN4g-a-sender-that-lags-behind-a-growth.md)
- [KN4h. One event with an early timestamp gives all senders later broadcast rows in the next gap](bugs/bug-KN4h-one-early-stamp-gives-a-gap-later-rows.md)
- [KN5. One wrong time made the rest of a backlog late](bugs/bug-KN5-one-wrong-time.md)
- [KN6. With idleAfter, the events of a sender that cannot send become late](bugs/bug-KN6-senders-that-cannot-send.md)
- [KN9. A new job could miss that its table had grown](bugs/bug-KN9-missed-growth.md)
- [KV1. Two key types of one output got the same schema id](bugs/bug-KV1-two-key-types-one-id.md)
- [KV2. A proto2 input waited although its defaults were equal](bugs/bug-KV2-equal-protobuf-defaults.md)
- [KV3. An import with two starts and `--bootstrap` crashed](bugs/bug-KV3-import-crashes-with-bootstrap.md)
- [KV4. An import took a new join on a table that had been read](bugs/bug-KV4-imported-join-has-no-rows.md)
- [KV5. An imported stream did not wait for a new table](bugs/bug-KV5-imported-stream-skips-a-load.md)
- [KV6. A start time was ignored although nothing would repeat](bugs/bug-KV6-start-time-ignored.md)
- [KV7. Outputs that shared a key codec stalled the job, or moved its keys](bugs/bug-KV7-outputs-share-a-key-codec.md)
- [L1. One blocked output record, a few minutes and a failover killed every controller](bugs/bug-L1-blocked-output-killed-controllers.md)
- [L10. On Kafka 3.9, a fenced worker that slept through `replace-journal` repeated a commit's outputs](bugs/bug-L10-append-by-name.md)
- [L11. A crash, a long stop and retention block the job, and the remedy doubles records](bugs/bug-L11-crash-and-retention.md)
- [L2. A compressed backlog made a worker run out of memory at every start](bugs/bug-L2-input-budget.md)
- [L3. After two days' stop, an output blocks although the broker remembers its producer](bugs/bug-L3-producer-state-older-than-a-day.md)
- [L4. One blocked range made its worker run out of memory](bugs/bug-L4-blocked-range-fills-heap.md)
- [L40. A timer whose tag began with U+0001 or U+0002 never fired](bugs/bug-L40-timers-with-reserved-tags.md)
- [L5. A broker's outage blocks an output that retention has emptied](bugs/bug-L5-outage-of-an-emptied-output.md)
- [L7. If a worker's clock was stepped while the journal was lost, `replace-journal` never ended](bugs/bug-L7-clock-step-while-the-journal-is-lost.md)
- [L8. A node tried only the first address of a broker's name](bugs/bug-L8-first-address-only.md)
- [L9. A worker that was frozen in mid-send past the producer's expiry repeated a batch](bugs/bug-L9-frozen-in-mid-send.md)
- [LD1. Renaming a step behind inTimeOrder lost its waiting events](bugs/bug-LD1-renamed-in-order.md)
- [LD2. A function never saw the records of a key that was deleted later](bugs/bug-LD2-records-before-a-tombstone.md)
- [LD3. Behind `inTimeOrder()`, a service's requests went one at a time](bugs/bug-LD3-serial-requests-in-time-order.md)
- [LE1. `--go-back` was advised, and accepted, for a worker that still ran](bugs/bug-LE1-going-back-for-a-live-worker.md)
- [LE2. A recovered job went back to a snapshot of any age](bugs/bug-LE2-fallback-of-any-age.md)
- [LE3. A broadcast table that loaded across an election kept a deleted row](bugs/bug-LE3-broadcast-load-across-an-election.md)
- [LE4. A range that was blocked by a lost tail took itself for caught up](bugs/bug-LE4-caught-up-in-a-lost-tail.md)
- [LE5. A leap could be skipped while the range that had gone by it was down](bugs/bug-LE5-leap-skipped-during-a-failover.md)
- [LF1. A worker can be dismissed with the last copy of a file that the store has lost](bugs/bug-LF1-a-worker-is-dismissed-with-the-last-copy.md)
- [LX1. Nothing was checked inside a Protobuf message that is written as a group](bugs/bug-LX1-delimited-messages.md)
- [LX2. After a growth, `isLate` misses late events](bugs/bug-LX2-is-late-after-a-growth.md)
- [LX3. A key that a growth moves between old partitions takes its watermark along](bugs/bug-LX3-keys-take-their-watermark-along.md)
- [M1. More than four partitions with very large batches took quadratic time](bugs/bug-M1-fifth-large-batch.md)
- [MV1. After a long outage of the store, uploading the backlog needed disk that the backlog had used up](bugs/bug-MV1-backlog-without-room.md)
- [MV2. If a worker died while the store hung, the survivor's own ranges stopped too](bugs/bug-MV2-hung-store-takes-all-threads.md)
- [MV3. A worker that joined as the store returned was given ranges with a backlog, which stood still](bugs/bug-MV3-joining-worker-is-given-a-backlog.md)
- [MV4. A rescale undid a drain that had been confirmed](bugs/bug-MV4-rescale-undoes-a-drain.md)
- [MV5. Orders that came while a worker could not hand over queued moves without end](bugs/bug-MV5-moves-queue-without-end.md)
- [MV6. A new owner with a full cache waited for the paced copy](bugs/bug-MV6-full-cache-waits-for-a-paced-copy.md)
- [MV7. A worker that comes back in mid-move may not get all that it had](bugs/bug-MV7-return-in-mid-move.md)
- [N1. One read of a view over 32 MiB crashed every worker](bugs/bug-N1-large-view.md)
- [N10. `--secrets` does not keep out other users of the machine](bugs/bug-N10-other-users-of-the-machine.md)
- [N11. The Kafka of `up --secrets` admits any certificate of the authority](bugs/bug-N11-local-kafka-admits-any-certificate.md)
- [N12. A worker deleted a store that was at `DIR/runs`, and everything under `DIR/warm-up`](bugs/bug-N12-worker-directory.md)
- [N13. Seven small faults of commands, tokens and settings](bugs/bug-N13-seven-small-faults-of-the-node.md)
- [N2. A read by name of a value whose parts refer to their parent killed the controllers](bugs/bug-N2-cyclic-value.md)
- [N3. One read of many large values used up the heap of one worker after another](bugs/bug-N3-many-large-reads.md)
- [N4. `get` of one numeric key said that it had no state, or showed another key's](bugs/bug-N4-numeric-keys.md)
- [N6. Workers of one local cluster get different parameters](bugs/bug-N6-workers-with-different-parameters.md)
- [N8. Callers with no token can make a worker with slow calls fail its liveness probe](bugs/bug-N8-ready-holds-up-the-liveness-probe.md)
- [N9. With `--insecure`, a web page can read keys and rescale](bugs/bug-N9-dns-rebinding-with-insecure.md)
- [O1. A very short producer expiry that the job may not read leaves its outputs unguarded](bugs/bug-O1-expiry-that-cannot-be-read.md)
- [O2. Many fenced terms that had carried their backlogs could still fill a controller's memory](bugs/bug-O2-many-carried-backlogs.md)
- [O3. A sound leader was deposed when Kafka turned slow](bugs/bug-O3-deposed-when-kafka-turns-slow.md)
- [O4. Results that were only held back count as in doubt](bugs/bug-O4-held-results-count-as-in-doubt.md)
- [OD1. `resume-output` also took in workers that were about to go on by themselves](bugs/bug-OD1-order-takes-in-harmless-doubts.md)
- [OD10. Moves give windows that wait for a blocked partition later broadcast rows](bugs/bug-OD10-moves-blur-the-steps-of-waiting-windows.md)
- [OD10b. Timers that wait for over six minutes can see later broadcast rows](bugs/bug-OD10b-a-long-wait-blurs-the-steps.md)
- [OD1b. A table behind a `keyBy` keeps a stale row for good](bugs/bug-OD1b-a-rekeyed-table-keeps-a-stale-row.md)
- [OD1c. A join of two tables, or a ranking of one, keeps a stale row for good](bugs/bug-OD1c-table-operators-keep-a-stale-row.md)
- [OD2. A grown table keeps a stale row if one of its writers has not heard of the growth](bugs/bug-OD2-two-writers-leave-a-stale-row.md)
- [OD3. Timers passed the events that a join held](bugs/bug-OD3-timers-pass-held-events.md)
- [OD5. A later stage's timers fired while the job asked about a growth](bugs/bug-OD5-timers-pass-a-question-about-growth.md)
- [OD6. Behind an idle partition, a backlog sees later broadcast rows](bugs/bug-OD6-an-idle-table-gives-a-backlog-later-rows.md)
- [OD6b. After a move or a brief outage, timers behind an idle partition see later broadcast rows](bugs/bug-OD6b-a-brief-outage-behind-an-idle-partition.md)
- [OD7. Early results gave the closed windows of a backlog later broadcast rows](bugs/bug-OD7-early-results-give-closed-windows-later-rows.md)
- [OD8. One event that came before its broadcast row gives a whole backlog later rows](bugs/bug-OD8-one-missing-row-gives-all-keys-later-rows.md)
- [OD8b. Thousands of keys that saw ahead give the rest of a backlog later rows](bugs/bug-OD8b-too-many-keys-ahead.md)
- [OD9. After a growth, a sender that used the old number of partitions gave other keys later broadcast rows](bugs/bug-OD9-a-stale-sender-gives-other-keys-later-rows.md)
- [OP1. An import lost the records that waited for their turns](bugs/bug-OP1-an-import-loses-held-records.md)
- [OP2. A change of the graph lost or repeated the results of held records](bugs/bug-OP2-a-change-of-the-graph-loses-held-records.md)
- [OP3. After some restores, the backlog gets the latest broadcast rows](bugs/bug-OP3-a-restore-takes-its-backlog-for-a-backfill.md)
- [OP4. Timers that an upgrade added did not fire until it was over](bugs/bug-OP4-timers-in-a-rolling-upgrade.md)
- [OP5. A rolling upgrade that removed a broadcast table stalled the old workers](bugs/bug-OP5-removing-a-broadcast-table-stalls-old-workers.md)
- [OP6. This build's `status` fails against a node of 9d552cb60](bugs/bug-OP6-status-fails-against-an-older-node.md)
- [OR1. After `order-join` changed from arrival to stamps, held events got a later row](bugs/bug-OR1-a-later-row-after-the-answer-changes.md)
- [OR2. A join by arrival took a key back to an earlier row](bugs/bug-OR2-a-join-by-arrival-goes-back.md)
- [OR3. Behind a `keyBy` and state, `joinAsOf` forgot that a record was late](bugs/bug-OR3-a-join-as-of-loses-a-mark.md)
- [OS1. With Kafka 50 ms or more away, everything is a gap](bugs/bug-OS1-a-distant-kafka-makes-everything-a-gap.md)
- [OS2. A request quota makes gaps](bugs/bug-OS2-a-request-quota-makes-gaps.md)
- [OS3. Ticks that cannot be read are a gap, and nothing reports it](bugs/bug-OS3-unreadable-ticks-are-a-silent-gap.md)
- [OS4. An input of about 2,000 partitions makes everything a gap](bugs/bug-OS4-a-wide-input-spoils-the-ticks.md)
- [OX1. A new join got an empty table if a kept stage followed it](bugs/bug-OX1-new-join-gets-an-empty-table.md)
- [OX2. An added table gave a kept join's backlog rows from its future](bugs/bug-OX2-added-table-moves-a-load.md)
- [OX3. An import let a kept join go on with another table's rows](bugs/bug-OX3-import-gives-a-join-another-table.md)
- [OX4. `savepoint copy` left out the note of an unfinished `copy-unread`](bugs/bug-OX4-copy-leaves-out-an-unfinished-note.md)
- [OX5. A zero that a Protobuf edition leaves out was read as the job's default](bugs/bug-OX5-zero-that-an-edition-leaves-out.md)
- [OX6. Bare Protobuf dropped one of two fields that the job has in a `oneof`](bugs/bug-OX6-bare-oneof.md)
- [OX7. A second reader sent a kept stage its topic's whole history again](bugs/bug-OX7-second-reader-repeats-a-history.md)
- [OX8. A new join in a kept stage began with an empty table](bugs/bug-OX8-kept-stage-gains-a-join.md)
- [OX9. A kept join went on with the rows of an operator that no longer fed it](bugs/bug-OX9-join-keeps-a-bypassed-operators-rows.md)
- [OY1. An import let a kept stage gain a join with an empty table](bugs/bug-OY1-import-gains-a-join.md)
- [OY2. An export and import forgot a standing skip](bugs/bug-OY2-export-forgets-a-skip.md)
- [P1. A fresh copy of the store passed for it under a running worker, or on a new leader](bugs/bug-P1-fresh-copy-of-the-store.md)
- [P2. A savepoint relied on the files of a job with a longer name](bugs/bug-P2-pool-of-a-longer-name.md)
- [PB1. Deleted rows of a broadcast table came back at a worker's restart, if the table had gained partitions](bugs/bug-PB1-broadcast-rows-return-after-a-growth.md)
- [PB10. An erasure that an upgrade added missed the timers from before the upgrade](bugs/bug-PB10-added-erasure-misses-timers.md)
- [PB10b. The chart's network policy shuts out a store on port 80](bugs/bug-PB10b-the-network-policy-shuts-out-port-80.md)
- [PB11. Windows that were open when an upgrade added `earlyEvery` gave no early result](bugs/bug-PB11-early-results-added-to-open-windows.md)
- [PB12. A record that hung in an added partition ended one worker after another](bugs/bug-PB12-hang-in-an-added-partition.md)
- [PB13. A forced skip of a timer that had gone kept every change of the graph from beginning](bugs/bug-PB13-forced-skip-never-spent.md)
- [PB1a. Keys that differed only in a field which the job lacks were merged](bugs/bug-PB1a-keys-with-an-unread-field-merge.md)
- [PB2. A skip behind `joinAsOf` dropped all of a key's records of that instant](bugs/bug-PB2-skip-drops-a-whole-instant.md)
- [PB2b. State expires during a stop, although the backlog would have used it](bugs/bug-PB2b-state-expires-during-a-stop.md)
- [PB3. After a skip of one result of a window `withUpdates()`, that window gave no more](bugs/bug-PB3-skipped-result-silences-a-window.md)
- [PB3b. The autoscaler keeps growing a job that more workers cannot speed up](bugs/bug-PB3b-the-autoscaler-grows-for-shared-decoding.md)
- [PB4. An upgrade could swap a join's sides if both came from one topic](bugs/bug-PB4-swapped-sides-of-one-topic.md)
- [PB4b. `scale-pods` hangs on a dead connection to the API server](bugs/bug-PB4b-scale-pods-hangs-on-a-dead-connection.md)
- [PB5. An import took an export for code whose join had its sides swapped](bugs/bug-PB5-import-swaps-a-joins-sides.md)
- [PB5b. The chart silently changes a job's parameters that have no quotes](bugs/bug-PB5b-the-chart-changes-parameters.md)
- [PB6. A job from an import rejected the older rows of a grown table](bugs/bug-PB6-import-of-a-grown-table.md)
- [PB6b. In the chart, a new schedule replaces every worker](bugs/bug-PB6b-a-new-schedule-replaces-every-worker.md)
- [PB7. A restore took a table's added partitions for a first load](bugs/bug-PB7-added-partition-taken-for-a-load.md)
- [PB7b. In the chart, an upgrade with a bad config spoils the old pods too](bugs/bug-PB7b-a-refused-upgrade-spoils-the-old-pods.md)
- [PB8. In a rolling upgrade that changed a window's size, new workers dropped what old ones had combined](bugs/bug-PB8-combined-records-dropped-in-an-upgrade.md)
- [PB8b. An open transaction in a broadcast table stops lookups, and `status` does not name it](bugs/bug-PB8b-a-tables-open-transaction-stops-lookups-unnamed.md)
- [PB9. After an interrupted change of the graph, `upgrade` said that nothing was changed](bugs/bug-PB9-interrupted-graph-change.md)
- [PB9b. Records block if their topic's subject is an alias](bugs/bug-PB9b-a-subjects-alias-blocks-its-records.md)
- [PC1. A partition went idle before a Java producer had left a silent broker](bugs/bug-PC1-idle-before-senders-reconnect.md)
- [PC2. `--start latest` dropped the first half of a transaction that committed later](bugs/bug-PC2-latest-splits-a-transaction.md)
- [PC3. `--start TIME` began at a transaction's marker, and counted older events](bugs/bug-PC3-time-starts-at-a-marker.md)
- [PC4. An outage that stopped writes, but not reads, counted as idleness](bugs/bug-PC4-refused-writes-count-as-idleness.md)
- [PC5. A journal that lost its tail in mid-move crashed every worker](bugs/bug-PC5-lost-tail-in-mid-move.md)
- [PC6. A read by name counted expired entries towards its limit](bugs/bug-PC6-expired-entries-count-towards-a-limit.md)
- [PD1. The export of a `joinAsOf` that allows lateness could not be imported](bugs/bug-PD1-import-refuses-null.md)
- [PD2. An orderly restart of a broker stops a `join` until an operator answers](bugs/bug-PD2-broker-restart-stops-a-join.md)
- [PE1. A leader that was paused and replaced answered with an old plan](bugs/bug-PE1-status-from-a-replaced-leader.md)
- [Q1. `savepoint copy-unread` copied what compaction had left, and said nothing](bugs/bug-Q1-copy-of-a-compacted-input.md)
- [Q10. Two readers of one partition shared a turn at very large batches](bugs/bug-Q10-two-readers-share-a-turn.md)
- [Q2. `--skip-lost-input` also let a job start on an unfinished copy](bugs/bug-Q2-unfinished-copy-waived.md)
- [Q20. A late listing sent a sound range on its way back](bugs/bug-Q20-late-listing-sends-a-range-back.md)
- [Q21. Followers went unwatched between two reads](bugs/bug-Q21-followers-unwatched-between-reads.md)
- [Q22. A follower that faltered now and then kept a partition from going idle](bugs/bug-Q22-faltering-follower-stops-idleness.md)
- [Q3. An import of only the middle of an export was called complete](bugs/bug-Q3-middle-of-an-export.md)
- [Q4. A joined range held the spans of all its parts in memory at once](bugs/bug-Q4-spans-of-a-joined-range.md)
- [Q5. A job started from a damaged savepoint, and stopped half way](bugs/bug-Q5-job-started-from-a-damaged-savepoint.md)
- [Q6. One failed write made a restarted worker drop its old files](bugs/bug-Q6-one-failed-write-dropped-old-files.md)
- [Q7. Two untrue answers about deleted savepoints](bugs/bug-Q7-untrue-answers-about-deleted-savepoints.md)
- [Q8. An exact replica of the store passes for it under a running worker](bugs/bug-Q8-replica-under-a-running-worker.md)
- [Q9. Shards that were given different files of offsets made a complete savepoint](bugs/bug-Q9-shards-with-different-offsets.md)
- [R1. A worker with about 2,000 ranges processed nothing](bugs/bug-R1-many-ranges.md)
- [R2. Marks alone keep a worker with many partitions from doing its work](bugs/bug-R2-marks-grow-with-the-square.md)
- [R3. A round of marks can make a commit that no controller can read](bugs/bug-R3-unreadable-commit-of-marks.md)
- [R4. A shard of `import --start latest` that runs later skips events](bugs/bug-R4-latest-differs-between-shards.md)
- [R5. An import that lacks part of its input is called complete](bugs/bug-R5-partial-import-called-complete.md)
- [R6. A late request of a deletion destroyed the next import of that id](bugs/bug-R6-late-deletion-hits-the-next-import.md)
- [R7. Editing a meter of 0.1 in an export drops its newest slot](bugs/bug-R7-edited-meter-loses-a-slot.md)
- [R8. A read from S3 that was cut short was never tried again](bugs/bug-R8-cut-read.md)
- [R9. A controller exited, and said to create a topic that it had just created](bugs/bug-R9-topic-slow-to-show.md)
- [RC1. A slow follower and a small limit on batches together make a job fall behind](bugs/bug-RC1-checks-that-ask-too-much.md)
- [RC2. A comma in a broker's path scattered its data](bugs/bug-RC2-comma-in-a-brokers-path.md)
- [RC3. A backlog of large records in one partition took over three minutes](bugs/bug-RC3-slow-backlog-of-large-records.md)
- [RD1. A merge and a restart give a range that is behind later broadcast rows](bugs/bug-RD1-a-merge-and-a-restart-give-later-rows.md)
- [RD2. A change that Kafka held up hides later changes of another spelling](bugs/bug-RD2-a-held-change-hides-later-ones.md)
- [RD3. A follower's stall of 2 s stops a `join`](bugs/bug-RD3-a-followers-stall-stops-a-join.md)
- [RD3b. A follower's stall stops a `join` if its worker is away meanwhile](bugs/bug-RD3b-a-followers-stall-while-the-worker-is-away.md)
- [RD4. A dead broker stops a `join` that has two senders](bugs/bug-RD4-a-dead-broker-stops-a-join.md)
- [RD5. Behind a `keyBy`, `status` says healthy for a while in an old backlog](bugs/bug-RD5-an-old-backlog-passes-for-healthy.md)
- [RP13. An empty fetch from tiered storage was taken for compaction](bugs/bug-RP13-empty-fetch-from-tiered-storage.md)
- [RP3. A schema in another context of the registry was misread](bugs/bug-RP3-schema-of-another-context.md)
- [RP4. A sliding window whose panes exceeded 128 MiB blocked for good](bugs/bug-RP4-a-long-sliding-window-blocks.md)
- [RP5. Six faults of the launcher and the commands](bugs/bug-RP5-containers-and-commands.md)
- [RP5a. A worker with a full heap could die with no message and no mark](bugs/bug-RP5a-a-second-thread-halts-first.md)
- [RP6a. A blocked job kept asking for machines that it could not use](bugs/bug-RP6a-a-blocked-job-keeps-its-wish.md)
- [RP7. After a stop, timers fired ahead of the events that would have cancelled them](bugs/bug-RP7-silence-after-a-stop.md)
- [RP7a. A stall in the middle of a call let its timer pass earlier events](bugs/bug-RP7a-a-stall-makes-a-timer-prompt.md)
- [RP8. The manifests let a worker fill its node](bugs/bug-RP8-a-worker-could-fill-its-node.md)
- [S1. Restarts while the store took no uploads left a range that no worker could load](bugs/bug-S1-unsaved-spans.md)
- [S10. Values of a little over 1 MiB ran a worker out of memory after a failover](bugs/bug-S10-values-over-a-mebibyte.md)
- [S2. An `Error` from a job's code killed every worker in turn](bugs/bug-S2-errors-kill-workers.md)
- [S4. One hot key with a map ran its worker out of memory in a snapshot](bugs/bug-S4-hot-key-fold.md)
- [S5. Long map keys filled the heap, unseen by the cache's budget](bugs/bug-S5-long-map-keys.md)
- [S6. One read kept all that its view scanned in memory](bugs/bug-S6-view-of-a-huge-key.md)
- [S7. Calls of several ranges held their copies of large maps at once](bugs/bug-S7-copies-side-by-side.md)
- [S8. A walk over a list missed what was added once the list had been emptied](bugs/bug-S8-list-walk-misses-additions.md)
- [S9. State that was read from a parallel stream gave wrong values](bugs/bug-S9-state-on-another-thread.md)
- [SK1. A misplaced record holds up its range while an unrelated broker is silent](bugs/bug-SK1-misplaced-record-waits-for-a-silent-broker.md)
- [SK2. After two elections, the failover of a machine that stays off waits though nothing was lost](bugs/bug-SK2-machine-that-stays-off-after-two-elections.md)
- [SK3. A sound record could be rejected when only one broker knew of a growth](bugs/bug-SK3-sound-record-rejected-on-the-word-of-laggards.md)
- [SO1. A worker that had waited for a refusing output was replaced as slow](bugs/bug-SO1-a-refusing-output-makes-a-worker-look-slow.md)
- [ST1. A spreadsheet's offsets were misread](bugs/bug-ST1-offsets-from-a-spreadsheet.md)
- [ST1b. With repeating timers, a slightly full worker processed no event at all](bugs/bug-ST1b-starved-by-timers.md)
- [ST2. When keys are hot in turn, the controller stops cutting them out](bugs/bug-ST2-hot-keys-in-turn.md)
- [ST2. Two ways to wrong counts on a mirror](bugs/bug-ST2-wrong-counts-on-a-mirror.md)
- [ST3. Settings of `--kafka-config` that had no effect](bugs/bug-ST3-settings-that-kafka-never-got.md)
- [ST3b. Events wait for all the timers of their range that fall due together](bugs/bug-ST3b-events-wait-for-other-keys-timers.md)
- [ST4. A slow store makes a failover several times as long for keys that were not in use](bugs/bug-ST4-a-slow-store-slows-a-failover.md)
- [ST5. A growth of a job with several stages and 48 partitions can add over 500 ms](bugs/bug-ST5-a-growth-of-several-stages-is-at-the-limit.md)
- [SV1. An import connected stages whose watermarks differed](bugs/bug-SV1-import-connects-stages-in-different-times.md)
- [SV2. An import let a new reader repeat a topic's records](bugs/bug-SV2-import-repeats-through-a-new-reader.md)
- [SV3. A restore forgot the skip of a timer](bugs/bug-SV3-restore-forgets-a-timers-skip.md)
- [SV4. Copying back did not mend a savepoint that had lost its manifest and a shared file](bugs/bug-SV4-copy-back-without-a-manifest.md)
- [SV5. A listing without a size ended a command with a NullPointerException](bugs/bug-SV5-listing-without-a-size.md)
- [SW1. `status` often names a commit where timers wait for an earlier stage](bugs/bug-SW1-a-commit-hides-an-earlier-stage.md)
- [SX1. A scan cannot pass a key of 50 kB](bugs/bug-SX1-a-scan-cannot-pass-a-long-key.md)
- [SX2. After a move in a backlog, later events cancelled timers](bugs/bug-SX2-later-events-after-a-move.md)
- [SX2a. An event of a faster source can cancel a timer that was due before it](bugs/bug-SX2a-later-events-from-a-faster-source.md)
- [SX3. In a long backlog, later events cancelled timers](bugs/bug-SX3-later-events-in-a-long-backlog.md)
- [SX4. A growth stalls, and then blocks, if a broadcast table has a long history](bugs/bug-SX4-a-loading-worker-is-given-ranges.md)
- [SX5. A walk over a map can take quadratic time, and count as hung](bugs/bug-SX5-a-walk-after-many-puts-is-quadratic.md)
- [T1. A deposed controller left a savepoint's pause standing](bugs/bug-T1-abandoned-cut-stays-paused.md)
- [TA1. An import let a time to live change its clock](bugs/bug-TA1-import-changes-a-clock.md)
- [TA10. A JSON tree as a key had one state for each order of its fields](bugs/bug-TA10-json-trees-as-keys.md)
- [TA1b. After `--give-up`, a partition could stay without a leader for good](bugs/bug-TA1b-a-partition-stays-leaderless-after-giving-up.md)
- [TA2. The new rules for JSON inputs refused sound records](bugs/bug-TA2-sound-json-inputs-refused.md)
- [TA2b. One worker's wrong clock let later stages' timers pass saved events](bugs/bug-TA2b-a-fast-senders-marks-run-ahead.md)
- [TA3. Four losses passed `JsonCodec`'s comparison](bugs/bug-TA3-json-losses-that-passed.md)
- [TA3b. A change of leader in a failover made the borrowed spares exit](bugs/bug-TA3b-a-new-leader-releases-borrowed-spares.md)
- [TA4. Three losses passed `AvroCodec`'s check](bugs/bug-TA4-avro-losses-that-passed.md)
- [TA5. A job that came from an earlier build never had its clock noted](bugs/bug-TA5-clock-that-was-never-noted.md)
- [TA6. The import that re-keys a stage dropped its watermarks](bugs/bug-TA6-rekeying-drops-watermarks.md)
- [TA7. A re-keyed stage that gained timers in event time missed alarms](bugs/bug-TA7-a-rekeyed-stage-gains-timers.md)
- [TA8. `--same-key-bytes` stranded imported state](bugs/bug-TA8-vouching-strands-imported-state.md)
- [TA9. `import --start latest` replayed a topic onto imported counts](bugs/bug-TA9-latest-replays-onto-imported-state.md)
- [TB1. Compaction during a table's first load gave wrong joins](bugs/bug-TB1-table-in-a-backlog.md)
- [TB1a. The check of a serde's order guessed, and erred both ways](bugs/bug-TB1a-a-serdes-order-was-guessed.md)
- [TB2. The way out of a blocked `joinAsOf` table blocked again](bugs/bug-TB2-way-out-blocks-again.md)
- [TB3. A leader that was paused at a growth logged an old cut](bugs/bug-TB3-a-paused-leaders-cut.md)
- [TB4. A backlog over two growths sent sound events to the late topic](bugs/bug-TB4-two-growths-in-a-backlog.md)
- [TB4a. A Protobuf key that was read as a `DynamicMessage` had one state for each order of its map](bugs/bug-TB4a-a-dynamic-messages-map.md)
- [TB5. After a growth, a key's late record could overtake its earlier one](bugs/bug-TB5-late-record-overtakes-after-a-growth.md)
- [TB5a. A broadcast table that an upgrade added merged rows with an unread field](bugs/bug-TB5a-an-added-table-merges-rows.md)
- [TB6. By arrival, one early stamp gave its key's whole backlog the latest row](bugs/bug-TB6-an-early-stamp-spoils-a-backlog.md)
- [TB6b. An accepted upgrade still gave some JSON keys other bytes](bugs/bug-TB6b-prints-miss-text-that-is-no-property.md)
- [TB7. After an upgrade, a new growth counted events that were late in their own partition](bugs/bug-TB7-a-partition-from-level-two.md)
- [TB7b. Kafka Connect's envelope blocked a key whose class has a builder](bugs/bug-TB7b-a-built-envelope-blocks.md)
- [TB8. With steppingAtMost, a backlog over a growth sent sound events to the late topic](bugs/bug-TB8-steps-from-the-floor.md)
- [TB8b. State under a key from a schema registry could not be read by the producer's bytes](bugs/bug-TB8b-a-registry-key-cannot-be-read.md)
- [TC1. A key's processing-time timers saw the watermark go back](bugs/bug-TC1-timers-see-the-watermark-go-back.md)
- [TC1b. Keys that were loaded ahead exhausted the heap](bugs/bug-TC1b-keys-loaded-ahead-exhaust-the-heap.md)
- [TC2. A few hundred small records of one key and timestamp blocked a join or inTimeOrder for good](bugs/bug-TC2-small-records-with-large-results.md)
- [TC2b. A rescale can exhaust a small heap if many large values follow small ones](bugs/bug-TC2b-large-values-from-the-store-exhaust-the-heap.md)
- [TC3. Ranges stalled for ever behind a released epoch whose span had been trimmed](bugs/bug-TC3-stall-behind-a-trimmed-span.md)
- [TC4. A join did not wait for its table if the stream first passed a function or a window](bugs/bug-TC4-join-behind-a-function-does-not-wait.md)
- [TC5. Before the first watermark, state that a processing-time timer wrote expired at once](bugs/bug-TC5-state-expires-before-the-first-watermark.md)
- [TC6. An upsert topic ended on a key's old value if the key left the cache in mid-commit](bugs/bug-TC6-an-upsert-goes-back-after-an-eviction.md)
- [TD1. `replace-journal --go-back` waited for ever for a savepoint whose worker had died](bugs/bug-TD1-savepoint-with-no-copier.md)
- [TD1b. After a reset for a lost tail, a re-keyed table went back to older rows](bugs/bug-TD1b-a-rewind-lets-older-changes-win.md)
- [TD2. A new leader's autoscaler shrank a blocked job to the workers that were alive](bugs/bug-TD2-a-new-leader-shrinks-a-blocked-job.md)
- [TD3. A job that ends at a time lost the rows of a compacted table that was made with `asTable()`](bugs/bug-TD3-an-end-at-a-time-hides-a-streams-rows.md)
- [TD4. With `--until latest`, a `joinAsOf` of a quiet table gave no results](bugs/bug-TD4-an-idle-table-holds-events-at-the-end.md)
- [TD5. A record that had just been reported as alone was paired after an upgrade](bugs/bug-TD5-a-reported-record-is-paired-after-an-upgrade.md)
- [TD6. A job ended as a success although it had reported lost results](bugs/bug-TD6-an-end-hides-lost-results.md)
- [TD7. After an upgrade that allows more lateness, `deduplicate` lets repeats through](bugs/bug-TD7-more-lateness-lets-repeats-through.md)
- [TD8. If its input loses unread records, a job with `--until` waits in silence or reads later ones](bugs/bug-TD8-an-input-is-cut-short-of-its-end.md)
- [TE1. Compaction during the first load of an `asTable()` gave a wrong join](bugs/bug-TE1-as-table-in-a-backlog.md)
- [TE1b. One straggler in a gap gives other keys the rows of the gap's end](bugs/bug-TE1b-a-straggler-spoils-a-gap.md)
- [TE2. A late row was mapped once for each join](bugs/bug-TE2-late-row-mapped-twice.md)
- [TE2b. A restore that adds a lookup before a `keyBy` gives the lookups behind it later rows](bugs/bug-TE2b-a-table-added-before-a-key-by.md)
- [TE3b, TE4b. A join overlooks an election, and asks for an operator](bugs/bug-TE3b-an-election-is-forgotten.md)
- [TE4. A join replaced the author's own `onLate`](bugs/bug-TE4-on-late-replaced.md)
- [TE5. A long call that met eleven pauses still committed the job's fallback](bugs/bug-TE5-eleventh-pause.md)
- [TE5b. In a gap, a slightly slow sender misses the changes of a slightly fast writer](bugs/bug-TE5b-two-small-errors-add-up.md)
- [TE6. One early timer kept a value from expiring for a whole backfill](bugs/bug-TE6-early-timer-keeps-a-value-alive.md)
- [TE6b. A worker whose clock is a little fast makes lookups in a gap miss changes](bugs/bug-TE6b-a-fast-worker-hides-a-slow-sender.md)
- [TF1. JSON state whose getter gives a default for null blocked its range](bugs/bug-TF1-getter-with-a-default.md)
- [TF1b, TF2b. A read names an offset of another partition, or of a deleted topic](bugs/bug-TF1b-a-read-names-the-home-partitions-offset.md)
- [TF2. A number in a JSON input passed for a constant of an enum whose codes are text](bugs/bug-TF2-number-for-an-enum-with-codes.md)
- [TF3. JSON state lost its order where a field was declared by an interface](bugs/bug-TF3-order-lost-behind-an-interface.md)
- [TF3b, TF4b. The trial of a serde passed keys whose order differs in each JVM](bugs/bug-TF3b-a-serdes-trial-proved-nothing.md)
- [TF4. After three growths, `copy-unread --key-order partitions` still reordered the events of a few keys](bugs/bug-TF4-three-growths-and-few-keys.md)
- [TF5. A missing primitive could be read as 0 if its class had a setter or a creator](bugs/bug-TF5-missing-primitive-beside-a-setter.md)
- [TF5b. With keys from a registry, or in a join, a read cannot show that it has a client's write](bugs/bug-TF5b-registry-keys-name-an-internal-offset.md)
- [TF6. An export could not be imported if one stage had abandoned a name that another keeps](bugs/bug-TF6-import-with-a-shared-abandoned-name.md)
- [TF6b. Long map keys with a shared prefix exhaust the heap in a merge or a flush](bugs/bug-TF6b-a-merge-expands-a-whole-batch.md)
- [TF7. A job from an imported export adopted a grown output unasked](bugs/bug-TF7-import-adopts-a-grown-output.md)
- [TG1. A null in JSON state came back as its field's default](bugs/bug-TG1-null-that-came-back-as-a-default.md)
- [TG1b. An added erasure still wipes keys that were deleted and created again](bugs/bug-TG1b-an-added-erasure-wipes-a-key-that-came-back.md)
- [TG2. A job's own function for late events could change the row that a join got](bugs/bug-TG2-own-late-function-changed-the-row.md)
- [TG2b. A lookup that moves to another stage gives its backlog the latest rows](bugs/bug-TG2b-a-moved-lookup-takes-its-backlog-for-a-backfill.md)
- [TG2c. A lookup that moves to a running stage gives its backlog the latest rows](bugs/bug-TG2c-a-lookup-moves-to-a-running-stage.md)
- [TG3. Late rows took a flow's branches in another order, and blocked a sound job](bugs/bug-TG3-late-rows-in-the-order-of-the-joins.md)
- [TG3b, TG4b. A job that ends at a time loses the keys of a compacted topic](bugs/bug-TG3b-an-end-at-a-time-loses-compacted-keys.md)
- [TG4. A number in a JSON input passed for a constant of an enum whose codes are letters](bugs/bug-TG4-number-for-an-enum-with-letters.md)
- [TG5. JSON state with a getter's default and a set blocked its range](bugs/bug-TG5-default-beside-a-set.md)
- [TG5b. A join that an upgrade adds or replaces gives its backlog no row, if that row is deleted later](bugs/bug-TG5b-a-replaced-join-loses-deleted-rows.md)
- [TG6. A refusal sent the copy of an input that had grown once into the wrong order](bugs/bug-TG6-one-growth-and-a-clock-that-steps-back.md)
- [TG7. A job's own function for late events saw a row that a map had changed](bugs/bug-TG7-own-late-function-saw-a-changed-row.md)
- [TG8. A getter's default blocked its range if Jackson named the property differently](bugs/bug-TG8-default-of-an-oddly-named-field.md)
- [TJ1. Another field's getter let a null in JSON state come back as a default](bugs/bug-TJ1-another-getter-excused-a-null.md)
- [TJ1b. A join by foreign key took away a plain join's load of its table](bugs/bug-TJ1b-a-foreign-key-takes-away-a-load.md)
- [TJ2. A getter's default still blocked its range if the class had no setter](bugs/bug-TJ2-default-in-a-class-with-no-setter.md)
- [TJ2b. `--until` dropped the rows of an `asTable()` table that was ranked or joined with a table](bugs/bug-TJ2b-an-end-cuts-a-table-made-of-a-flow.md)
- [TJ3. A join of tables left deleted rows in its output after a restore or a renaming](bugs/bug-TJ3-deleted-rows-stay-in-the-output.md)
- [TJ4. After an upgrade had lengthened an outer interval join, a record was both alone and paired](bugs/bug-TJ4-unpaid-and-then-paid.md)
- [TJ4a. An upgrade to an outer interval join never reported the records that were waiting](bugs/bug-TJ4a-an-inner-join-becomes-an-outer-one.md)
- [TJ5. After an import, a join by foreign key was asked about sides that its author cannot swap](bugs/bug-TJ5-a-foreign-key-join-is-asked-about-its-sides.md)
- [TK1. An outage and a compacted table gave wrong joins](bugs/bug-TK1-compacted-table.md)
- [TK10. An upgrade of an Avro schema could change stored values](bugs/bug-TK10-avro-resolutions.md)
- [TK11. A job that was blocked on its first record skipped what retention deleted](bugs/bug-TK11-blocked-on-the-first-record.md)
- [TK12. A table from `asTable()` lost a late change for good](bugs/bug-TK12-late-change-of-as-table.md)
- [TK13. A read by name left out which case of a sealed interface a value is](bugs/bug-TK13-case-of-a-sealed-interface.md)
- [TK14. After two joins in a row, a third join's whole backlog was joined with nothing](bugs/bug-TK14-a-table-waits-for-a-stream.md)
- [TK2. With `Partitioner.NONE`, one key's requests to a service ran together and out of order](bugs/bug-TK2-requests-out-of-order-without-a-partitioner.md)
- [TK3. `JsonCodec` committed `null`, which it could not read](bugs/bug-TK3-json-null.md)
- [TK4. `JsonCodec` wrote `{}` for a value whose fields it could not see](bugs/bug-TK4-json-without-its-fields.md)
- [TK5. Three inputs got past `JsonCodec`'s rules for bad records](bugs/bug-TK5-json-inputs-past-the-rules.md)
- [TK6. A read said that a key had no state if its view met a `BadRecordException`](bugs/bug-TK6-a-failed-view-says-no-state.md)
- [TK8. A late event lost its time](bugs/bug-TK8-late-event-loses-its-time.md)
- [TK9. A short pause of a worker made its open requests time out, and the job's fallback was committed](bugs/bug-TK9-a-pause-times-requests-out.md)
- [TL1. JB1's fix let a grown table keep a deleted row](bugs/bug-TL1-sorted-row-outlives-its-tombstone.md)
- [TL2. BK1's fix gave later rows to the backlog of a stream that had been quiet](bugs/bug-TL2-quiet-stream-is-restored-as-new.md)
- [TL3. A row that changed while a grown table was sorted was missing for earlier events](bugs/bug-TL3-row-changes-during-the-sort.md)
- [TL4. `savepoint copy` left out the note of `copy-unread`](bugs/bug-TL4-copy-leaves-out-the-note.md)
- [TL5. BK3's fix let a file of offsets silently empty a table](bugs/bug-TL5-offsets-empty-a-reduced-table.md)
- [TM1. JB5's fix reordered a key's records of one instant after a growth](bugs/bug-TM1-marks-reorder-an-instant.md)
- [TM2. PB1's fix stopped running workers when a compacted broadcast table grew](bugs/bug-TM2-growth-stops-running-workers.md)
- [TM3. PB1's fix took one stray row for a growth, and stopped every new worker](bugs/bug-TM3-stray-row-taken-for-a-growth.md)
- [TM5. JB6's fix read the input every 20 ms while a broadcast table was away](bugs/bug-TM5-input-refetched-while-a-table-is-away.md)
- [TM7. A record that waited for its turn could be lost](bugs/bug-TM7-a-turn-fires-in-place-of-a-parked-timer.md)
- [TN1. Avro items that lacked a defaulted field were dead letters](bugs/bug-TN1-avro-items-with-defaults.md)
- [TN10. One JSON record of large objects ended a worker and its spare](bugs/bug-TN10-json-classes-exhaust-the-heap.md)
- [TN2. Garbage stopped a serde whose package was named grpc](bugs/bug-TN2-serde-in-a-grpc-package.md)
- [TN3. Three 503s moved an output's keys](bugs/bug-TN3-outage-moves-output-keys.md)
- [TN4. A negative int32 in five bytes was a dead letter](bugs/bug-TN4-five-byte-negatives.md)
- [TN5. A JSON record in doubt was a dead letter](bugs/bug-TN5-doubt-as-dead-letter.md)
- [TN6. Protobuf in a registry gave wrong values in three more ways](bugs/bug-TN6-protobuf-renumberings.md)
- [TN7. A key whose unknown fields were dropped had two states](bugs/bug-TN7-dropped-key-fields.md)
- [TN8. A gateway's 404 for an unused import stopped the job](bugs/bug-TN8-refused-import.md)
- [TN9. Two Avro references with one label stopped the job](bugs/bug-TN9-references-with-one-label.md)
- [TO1. The savepoint that `upgrade` took to go back to could have the new format](bugs/bug-TO1-savepoint-of-an-upgrade-has-the-new-format.md)
- [TO10. After two growths, `copy-unread --key-order partitions` reordered a key's events](bugs/bug-TO10-copy-of-an-input-that-grew-twice.md)
- [TO2. After a remedy, a window blocked on every repeated record](bugs/bug-TO2-repeats-behind-the-watermark.md)
- [TO3. An import dropped fields of JSON state, and forgot what was abandoned](bugs/bug-TO3-import-drops-fields.md)
- [TO4. An upgrade that changed the clock of a time to live deleted live state](bugs/bug-TO4-time-to-live-changes-its-clock.md)
- [TO5. `savepoint copy-unread` made events late that were on time](bugs/bug-TO5-copy-makes-events-late.md)
- [TO6. After a state was given a time to live, its job's exports could not be imported](bugs/bug-TO6-export-after-a-time-to-live.md)
- [TO7. Going back to a savepoint that had stopped its job repeated results without consent](bugs/bug-TO7-going-back-to-a-stop-repeats-results.md)
- [TO8. After `--same-fields`, `up` refused to replace a dead process](bugs/bug-TO8-up-after-vouching.md)
- [TO9. A journal that was lost after an orderly stop cost all state](bugs/bug-TO9-journal-lost-after-an-orderly-stop.md)
- [TP1. `--start TOPIC=resume` took the source's watermark back](bugs/bug-TP1-resume-takes-the-watermark-back.md)
- [TP1b. A job with `--until` lost the rows of a compacted table](bugs/bug-TP1b-an-end-hides-what-replaced-a-row.md)
- [TP2. A `joinAsOf` that became a `join` of the same name stopped the windows behind it](bugs/bug-TP2-timers-left-in-a-join.md)
- [TP3. A change of the graph could read an outer join's side again, and repeat its results](bugs/bug-TP3-an-outer-side-is-read-again.md)
- [TP3. A join could not be dropped under load if its stream also fed another join's table](bugs/bug-TP3-join-beside-a-self-join.md)
- [TP4. An erasure that is added to a running operator trips over its table's old tombstones](bugs/bug-TP4-an-added-erasure-meets-old-tombstones.md)
- [TR1. `replace-journal` waited for ever for a savepoint that needed the lost journal](bugs/bug-TR1-savepoint-holds-up-replace-journal.md)
- [TU1. `savepoint translate` could take a resent record for its first copy](bugs/bug-TU1-equal-records-apart.md)
- [TU2. The way to add `erasedBy` to a function with timers did not keep each partition's watermark](bugs/bug-TU2-import-for-an-erasure-loses-watermarks.md)
- [TU3. PB10's refusal advised a stop and an import that could not work](bugs/bug-TU3-import-advised-for-held-records.md)
- [TU4. At feature level 1, a skip of an operator's timer blocked even mended code](bugs/bug-TU4-skip-waits-at-level-one.md)
- [TV1. `--start TIME` counted older events if a transaction was open](bugs/bug-TV1-time-behind-an-open-transaction.md)
- [TV2. After an outage of the store, a worker that outran its uploads never got help](bugs/bug-TV2-backlog-that-never-ends.md)
- [TV3. After a growth, a range asked about a leap that another had gone by](bugs/bug-TV3-leap-asked-after-a-growth.md)
- [TV4. A sound backlog of large, sparse records was read five times over](bugs/bug-TV4-sparse-backlog-read-many-times.md)
- [TW1. `joinAsOf` passed late records on in an order that depended on timing](bugs/bug-TW1-late-records-behind-a-join-as-of.md)
- [TW2. A window's correction overtook its closing result](bugs/bug-TW2-correction-before-its-closing-result.md)
- [TW3. Events from before a job's first worker see later broadcast rows](bugs/bug-TW3-lookups-before-the-first-worker.md)
- [TW5. A deposed leader crashed on its successor's checkpoints](bugs/bug-TW5-deposed-leader-takes-another-range.md)
- [TW6. After a growth, timing decided which events are late](bugs/bug-TW6-lateness-after-a-growth.md)
- [TW7. After a move, a lookup behind a `join` sees later rows](bugs/bug-TW7-lookup-behind-a-join-that-starts-late.md)
- [TWL1. The twins expected a late record to wait where it must not](bugs/bug-TWL1-the-twins-made-a-late-record-wait.md)
- [TWL2. A controller's death let an old partition run ahead of a new one](bugs/bug-TWL2-a-dead-witness-lets-an-old-partition-run-ahead.md)
- [TX1. A broadcast lookup behind a `join` forgot a slow clock](bugs/bug-TX1-a-lookup-behind-a-join-forgets-a-slow-clock.md)
- [TX2. After an election, a broadcast lookup forgot a slow clock](bugs/bug-TX2-an-election-excuses-a-slow-clock.md)
- [TX3. Once a broadcast table had been compacted, a short restart stopped the job](bugs/bug-TX3-an-old-gap-stops-a-restart.md)
- [TX4. A stalled broker stopped a broadcast lookup if the table had two writers](bugs/bug-TX4-two-writers-and-a-stalled-broker.md)
- [TX4a. After an outage of Kafka, an event can see another writer's later changes](bugs/bug-TX4a-another-writers-later-changes.md)
- [TX5. Sending a broadcast table's rows again stopped a job](bugs/bug-TX5-rows-that-are-sent-again.md)
- [TX6. A slow clock was never learnt from a sender of transactions](bugs/bug-TX6-a-slow-sender-of-transactions.md)
- [TX7. A broadcast row with an older schema id stood in for a compacted one](bugs/bug-TX7-an-older-id-stands-in.md)
- [TY1. In a short backlog, a part of a clock's error was taken for the whole](bugs/bug-TY1-part-of-an-error-taken-for-the-whole.md)
- [TZ1. A forgotten leap of the clock makes a sound timestamp look early](bugs/bug-TZ1-a-forgotten-leap-makes-a-stamp-early.md)
- [TZ2. A split stream that had not begun seems to have begun](bugs/bug-TZ2-a-split-stream-seems-to-have-begun.md)
- [TZ20. A restore on another number of partitions makes held records late](bugs/bug-TZ20-a-restore-makes-held-records-late.md)
- [TZ21. A new owner took a tick that was yet to come for a gap](bugs/bug-TZ21-a-tick-that-is-yet-to-come.md)
- [TZ22. A short stall of a broadcast table gave a whole backlog the latest rows](bugs/bug-TZ22-a-stalled-table-spoils-a-backlog.md)
- [TZ23. After a failover, an event on the way to a broadcast lookup can see a watermark before its timers have fired](bugs/bug-TZ23-an-event-sees-a-watermark-before-its-timers.md)
- [TZ3. After a raise to level 3, running workers took no turns](bugs/bug-TZ3-no-turns-after-a-raise.md)
- [TZ4. After a raise to level 3, ranges that cut key groups took no turns](bugs/bug-TZ4-cut-key-groups-after-a-raise.md)
- [TZ5. A restore forgets where its gap began](bugs/bug-TZ5-a-restore-forgets-a-confirmed-end.md)
- [TZ6. A controller that starts writes no ticks until one leads](bugs/bug-TZ6-no-ticks-before-a-leader.md)
- [TZ7. A timer in a gap misses a broadcast change](bugs/bug-TZ7-a-timer-in-a-gap-misses-a-change.md)
- [TZ8. A merge makes held records late](bugs/bug-TZ8-a-merge-makes-held-records-late.md)
- [U1. The trial of keys refused a sound job for good, even from its own savepoint](bugs/bug-U1-sound-keys-refused.md)
- [U2. An upgrade could still lose or misread values through a oneof, a Protobuf enum or a JSON set](bugs/bug-U2-changes-that-descriptions-missed.md)
- [U3. A field that was given up could come back where its type was used a second time](bugs/bug-U3-field-returns-by-another-path.md)
- [U4. An upgrade is not checked against code that described no fields](bugs/bug-U4-code-that-described-no-fields.md)
- [U5. A controller with other code said that it was ready until it had read the control log](bugs/bug-U5-wrong-controller-ready-at-first.md)
- [UN1. A job that ended at a time had a table of two times](bugs/bug-UN1-a-table-of-two-times.md)
- [UN2. A job that ended at a time started from a savepoint with later events](bugs/bug-UN2-a-savepoint-just-past-the-end.md)
- [UN3. A window with updates could not be mended from the command line](bugs/bug-UN3-a-window-with-updates-could-not-be-mended.md)
- [UN4. Timers kept an inherited cut while a broadcast table was offline](bugs/bug-UN4-timers-kept-an-inherited-cut.md)
- [UN5. A joined table's `changes()` went on past the time of `--until`](bugs/bug-UN5-changes-from-after-the-end.md)
- [UN6. Three faults of `import`, `deduplicate` and `--until`](bugs/bug-UN6-three-leads-about-new-features.md)
- [UP1. A constant that a proto2 enum lacked was read as the enum's first](bugs/bug-UP1-closed-enum-constant.md)
- [UP2. Protobuf in a registry gave wrong values in three more ways](bugs/bug-UP2-protobuf-gaps.md)
- [UP3. `skip-record --dead-letter` for a stage with no dead letters ended the leader](bugs/bug-UP3-mistaken-skip-ends-the-leader.md)
- [UP5. After a rejected login, the consumer group stood still for five minutes](bugs/bug-UP5-group-stands-still-after-a-rejected-login.md)
- [US1. With a time to live in event time, a late event's repeat was charged twice](bugs/bug-US1-late-repeat-charged-twice.md)
- [US13. A rejected record moved the watermark while a broadcast row's schema was pending](bugs/bug-US13-dry-call-and-a-pending-schema.md)
- [US14. A few milliseconds between a node's two clocks gave a join a later row](bugs/bug-US14-short-leap-undoes-a-joins-order.md)
- [US2. A call that writes and emits over 8 MiB blocks its range](bugs/bug-US2-a-call-that-writes-too-much-blocks.md)
- [US3. The load policy shrank jobs that were behind or blind, and grew one that was blocked](bugs/bug-US3-autoscaler-does-harm.md)
- [UW1. A held record's dead letter was an internal frame](bugs/bug-UW1-a-held-records-dead-letter.md)
- [UW2. An accepted upgrade that gives a source its first state blocks every partition](bugs/bug-UW2-a-first-state-blocks-every-partition.md)
- [UW2a. A source's first state still blocks it where it cannot be re-keyed](bugs/bug-UW2a-a-first-state-that-cannot-be-rekeyed.md)
- [UW3. The advice for a re-keyed function's first timer ends in a blocked job](bugs/bug-UW3-advice-for-a-first-timer-ends-in-a-blocked-job.md)
- [UW4. The topic that Tidewater makes for a broadcast table keeps its changes for only an hour](bugs/bug-UW4-a-tables-topic-keeps-only-an-hour.md)
- [UW4b. A worker that starts reads a broadcast table's whole history](bugs/bug-UW4b-a-start-reads-a-tables-whole-history.md)
- [UW5. The advice for starting a stopped job with a new graph hangs](bugs/bug-UW5-a-new-graph-for-a-job-that-is-down.md)
- [V1. One slow request ran every worker out of memory](bugs/bug-V1-answers-behind-a-slow-request.md)
- [V2. A spare's warm-up shared objects with the real job](bugs/bug-V2-warm-up-shares-objects.md)
- [V3. After a move or a pause, a key's old request can end after its later ones](bugs/bug-V3-old-request-after-a-move.md)
- [V4. 32 handlers that hung stopped all of a worker's services, reads and metrics](bugs/bug-V4-handlers-that-hang.md)
- [V5. A request that timed out freed its place although it was still open](bugs/bug-V5-timed-out-request-still-open.md)
- [V6. An upgrade that changed the type of a Protobuf field was accepted, and every stored value read as zero](bugs/bug-V6-type-of-a-protobuf-field.md)
- [V7. A read by name missed a key that its producer wrote in another way than its codec](bugs/bug-V7-keys-as-written.md)
- [V8. An upgrade that removed a field of a record in a set was accepted, and then a range blocked](bugs/bug-V8-field-of-a-set-element.md)
- [V9. A call that was run again got the answer that it had changed, and Avro and Protobuf broke the rules for codecs](bugs/bug-V9-answers-and-encodings.md)
- [W1. A reader's key can make a trusting codec exhaust a node's heap](bugs/bug-W1-readers-key-reaches-the-codec.md)
- [W251. A skip of all late records dropped those that the dead letters could have taken](bugs/bug-W251-late-records-dropped-by-a-skip.md)
- [W252. Records with no Kafka timestamp went to a window of 1969](bugs/bug-W252-records-of-1969.md)
- [WC1. On a worker whose clock is slow, a gap's events get later rows behind a `keyBy`](bugs/bug-WC1-a-slow-worker-cannot-order-a-gap.md)
- [WD1. Writing a large broadcast table again blocks a job that keeps up](bugs/bug-WD1-reloading-a-broadcast-table-blocks-the-job.md)
- [WD2. A wide job falls ever further behind if its broadcast table changes often](bugs/bug-WD2-a-wide-job-falls-behind-a-busy-table.md)
- [WD3. After a full restart, a sound record became a dead letter](bugs/bug-WD3-timing-decides-a-records-size.md)
- [WR1. A restart of a wide job with a `keyBy` waited for minutes](bugs/bug-WR1-a-wide-restart-runs-out-of-room.md)
- [WV1. With a broadcast table, timers that asked early repeated their requests](bugs/bug-WV1-early-requests-and-broadcast-tables.md)
- [WV2. A correction overtook its closing result if its window was chained to a `reduce`](bugs/bug-WV2-correction-from-a-chained-window.md)
- [WV3. A held correction got a turn beyond its allowed lateness](bugs/bug-WV3-held-correction-past-its-lateness.md)
- [WV4. After a growth, `joinAsOf` took quadratic time for a key with many late records](bugs/bug-WV4-quadratic-join-after-a-growth.md)
- [X1. Kills could block a sound record, or decline a key's view, until an operator came](bugs/bug-X1-kills-block-a-sound-call.md)
- [X2. A move held requests back for 11.5 s after a change of leader, or a fence elsewhere](bugs/bug-X2-move-waits-for-an-unrelated-fence.md)
- [X20. Notes that did not fit blocked an upgraded job after a crash or a merge](bugs/bug-X20-notes-that-do-not-fit-block-an-upgraded-job.md)
- [X21. A job that was short of workers did not use its only one with new code](bugs/bug-X21-lone-new-worker-is-never-used.md)
- [X22. A codec with a constant that differs in each process grew the control state for ever](bugs/bug-X22-codec-that-differs-in-each-process.md)
- [X3. A reader could still end a worker with each new key whose view hangs](bugs/bug-X3-view-that-hangs-for-many-keys.md)
- [X4. The trial refused an unchanged codec that encrypts](bugs/bug-X4-trial-refuses-a-codec-that-encrypts.md)
- [X40. `AvroCodec` and `ProtobufCodec` wrote some values as other values](bugs/bug-X40-avro-and-protobuf-change-values.md)
- [X41. `JsonCodec` took a number in an input for an enum's constant](bugs/bug-X41-number-for-an-enum.md)
- [X42. A JSON key with several getters had other bytes in another process](bugs/bug-X42-order-of-a-keys-getters.md)
- [X43. A name that was abandoned in one stage later dropped another stage's state unasked](bugs/bug-X43-abandoned-name-in-another-stage.md)
- [Y1. Assignments piled up in the leader while the control log took no writes](bugs/bug-Y1-assignments-pile-up.md)
- [Y2. A leader that was cut off with only dead workers kept the lead](bugs/bug-Y2-leader-alone-with-dead-workers.md)
- [Y20. A function that hangs before it uses its context can restart every worker of a partition](bugs/bug-Y20-a-hang-restarts-every-worker-of-a-partition.md)
- [Y21. Two kills in one call changed which events were late](bugs/bug-Y21-kills-decide-the-watermark.md)
- [Y22. A lost journal could not be replaced while a handler hung](bugs/bug-Y22-replace-journal-waits-for-a-handler.md)
- [Y3. A clock that was set back undid an operator's rescale](bugs/bug-Y3-clock-set-back-undoes-a-rescale.md)
- [Y30. After a hang, the ranges of a partition differed on which events were late](bugs/bug-Y30-ranges-differ-after-a-hang.md)
- [Y4. A worker that alone cannot read its input keeps its ranges](bugs/bug-Y4-worker-cut-from-its-input.md)
- [Y40. After more than 256 hangs, the ranges of a partition differed on which events were late](bugs/bug-Y40-too-many-hangs-change-what-is-late.md)
- [Y41. A removal from a list with a time to live took elements that an earlier event should still see](bugs/bug-Y41-a-removal-from-an-expiring-list-takes-too-much.md)
- [Y5. A node with `--insecure` refused probes that came by an unlisted name](bugs/bug-Y5-probes-by-name-refused.md)
- [Y6. A connection that was accepted during a renewal kept the removed authority](bugs/bug-Y6-connection-during-a-renewal.md)
- [Z1. A stranger could copy logs from brokers, or give them forged ones](bugs/bug-Z1-stranger-copies-a-log.md)
- [Z10. Very large zstd batches can take over 500 MB outside a worker's heap](bugs/bug-Z10-zstd-windows-outside-the-heap.md)
- [Z11. A function that caught its own exceptions hid a branch's change to a shared record](bugs/bug-Z11-function-hides-a-changed-record.md)
- [Z12. A set could not be written if its elements needed their field's annotations](bugs/bug-Z12-sets-that-only-their-field-can-write.md)
- [Z13. `--fresh-input` overruled `--same-input` in silence](bugs/bug-Z13-same-input-was-overruled.md)
- [Z14. A job started on an unfinished copy that had been made for another savepoint](bugs/bug-Z14-unfinished-copy-of-another-savepoint.md)
- [Z2. A log that was deleted after a clean stop could be elected while it caught up](bugs/bug-Z2-log-deleted-after-a-clean-stop.md)
- [Z3. A service whose handler consumed its request was asked twice, and the second answer counted](bugs/bug-Z3-handler-consumes-its-request.md)
- [Z4. A removed operator's timers still fired if any state was named after it](bugs/bug-Z4-timers-of-a-namesake.md)
- [Z5. `JsonCodec` and the metering job rejected sound records because of the names in other records](bugs/bug-Z5-json-names-that-hash-alike.md)
- [Z6. Four partitions with very large batches could keep a fifth waiting for ever](bugs/bug-Z6-fifth-partition-starves.md)
- [Z7. Shards that were given different files about the same keys made a complete savepoint](bugs/bug-Z7-shards-with-other-lines.md)
- [Z8. Values of 4 MB in several ranges ran a worker out of memory after a failover](bugs/bug-Z8-idle-buffers-of-large-values.md)
- [Z9. An upgrade could turn a repeated Protobuf field into a map, which drops repeats](bugs/bug-Z9-protobuf-list-becomes-a-map.md)
- [Bugs found by `tidewater chaos`](bugs/bugs-found-by-chaos.md)
- [Bugs found by the simulator](bugs/bugs-found-by-the-simulator.md)
- [Leads that nobody has settled](bugs/leads.md)
