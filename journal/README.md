# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the wrong guesses, and why
one won. Figures here are as they were measured then; [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.
The words are [the architecture's](../docs/architecture.md#words). "The design" is the plan that was written before any code.

Language models did all this work. Where a page says tester, reviewer, reader or developer, it means a model in that role, and "outside" or "new" means one that had not written the code in question.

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
- [Feature levels](decisions/feature-levels.md)
- [Going on past a stalled output partition](decisions/stalled-outputs.md)
- [What a failover asks of the outputs](decisions/failover-cost.md)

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
- [Bills, orders and returns](decisions/bills-in-a-move.md)
- [A weak old owner](decisions/weak-old-owners.md)
- [What a miss costs the events around it](decisions/around-a-miss.md)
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
- [The fleet on separate machines](runs/the-fleet-on-separate-machines.md): a tenth, and the whole 2 TB
- [Every change from 0.1 to `f82a90be`](runs/changes-up-to-f82a90be.md)
- [Benchmarks of builds up to `f82a90be`](runs/earlier-benchmarks.md), and [their runs with hundreds of workers](runs/earlier-scale.md)
- [A second reading of the changes since `f82a90be`](runs/second-reading-after-f82a90be.md), [a third](runs/third-reading-after-f82a90be.md), [a fourth](runs/fourth-reading-after-f82a90be.md) and [a fifth](runs/fifth-reading-after-f82a90be.md)

## Bugs
One page for each bug: how it showed, its cause, its fix and its test. Rank 1 is the worst. See also [the runs of the promise check](runs/promise-checks.md) and [what the fixes cost](runs/cost-of-the-fixes.md).

**Fixed**
- [B1](bugs/bug-B1-emptied-last-leader.md). A broker with an empty disk became the leader, and the others erased their records
- [B2](bugs/bug-B2-old-broker-disk.md). A broker with an old disk voted at once, and acknowledged events were erased
- [K4](bugs/bug-K4-lost-input-tail.md). An input that lost its tail had new records skipped
- [K11](bugs/bug-K11-few-replicas.md). A job that was made while a broker restarted got too few replicas
- [B3](bugs/bug-B3-held-back-batch.md). A batch that a network cut held back was written again once the broker had forgotten its producer
- [L1](bugs/bug-L1-blocked-output-killed-controllers.md). One blocked output record, a few minutes and a failover killed every controller
- [K7](bugs/bug-K7-frozen-clocks.md). A worker that was frozen together with its clocks published a result again, out of order
- [L9](bugs/bug-L9-frozen-in-mid-send.md). A worker that was frozen in mid-send past the producer's expiry repeated a batch
- [C1](bugs/bug-C1-failover-in-mid-upgrade.md). The keys of the only upgraded worker stayed down, although spares with the new code were waiting
- [A10](bugs/bug-A10-old-workers-erase-a-new-field.md). After a failover in mid-upgrade, old workers erased a field that the new code had added
- [K9](bugs/bug-K9-renamed-field.md). An upgrade that renamed a record's field was accepted, and every total started from zero
- [A1](bugs/bug-A1-fields-of-a-json-key.md). An upgrade that changed the fields of a JSON key was accepted, and every key started from nothing
- [V6](bugs/bug-V6-type-of-a-protobuf-field.md). An upgrade that changed the type of a Protobuf field was accepted, and every stored value read as zero
- [C2](bugs/bug-C2-controller-with-other-code.md). A controller with other code wrote a "complete" savepoint that held none of the state, or crashed for ever
- [C7](bugs/bug-C7-first-controllers-input.md). A job kept the input topic of its first controller, and was healthy while it ignored the topic that its code named
- [A15](bugs/bug-A15-outage-counts-as-idleness.md). With idleAfter, an outage of Kafka made events late
- [K3](bugs/bug-K3-clock-jump-expires-state.md). A worker's clock that jumped deleted state and fired timers
- [A3](bugs/bug-A3-table-loses-a-row.md). A table lost a row that was deleted and inserted again, or whose update came late
- [C5](bugs/bug-C5-stop-at-a-savepoint.md). No job could be stopped at a savepoint, so the job that took over repeated results
- [C3](bugs/bug-C3-copy-unread.md). `savepoint copy-unread` reordered a key's events, and its copies could expire or lose their timestamps
- [K2](bugs/bug-K2-store-copy.md). A copy of the store passed for the store for ever
- [S2](bugs/bug-S2-errors-kill-workers.md). An `Error` from a job's code killed every worker in turn
- [N1](bugs/bug-N1-large-view.md). One read of a view over 32 MiB crashed every worker
- [N2](bugs/bug-N2-cyclic-value.md). A read by name of a value whose parts refer to their parent killed the controllers
- [N3](bugs/bug-N3-many-large-reads.md). One read of many large values used up the heap of one worker after another
- [V2](bugs/bug-V2-warm-up-shares-objects.md). A spare's warm-up shared objects with the real job
- [L2](bugs/bug-L2-input-budget.md). A compressed backlog made a worker run out of memory at every start
- [A5](bugs/bug-A5-batch-over-64-mib.md). One record of 2 KB stopped a partition, and no remedy got past it
- [F2](bugs/bug-F2-backlog-fence-loop.md). A backlog of small zstd batches had a healthy worker fenced again and again
- [C6](bugs/bug-C6-another-jobs-controller.md). A node took another job's controller for its own
- [E3](bugs/bug-E3-idle-while-followers-stall.md). A partition whose followers had stalled passed for idle
- [Y21](bugs/bug-Y21-kills-decide-the-watermark.md). Two kills in one call changed which events were late
- [K14](bugs/bug-K14-compacted-input.md). Compaction of an input dropped acknowledged events
- [F10](bugs/bug-F10-long-request-timeout.md). A node did not start if `request.timeout.ms` was above 8 s
- [K34](bugs/bug-K34-expiry-between-stages.md). Records between stages expired after a week, read or not
- [K30](bugs/bug-K30-strangers-record-between-stages.md). A stranger's record was taken as the job's own
- [GR1](bugs/bug-GR1-sound-records-of-a-brief-number.md). Sound records were rejected if their number of partitions had lasted only a moment
- [GR2](bugs/bug-GR2-stray-counted-after-a-growth.md). After a growth, some misplaced records were counted
- [GR3](bugs/bug-GR3-stale-row-of-a-growing-table.md). A join gave outdated rows until it noticed that its table had gained partitions
- [GR5](bugs/bug-GR5-open-gate-after-a-rewind.md). After a growth, a range that read its input again could take a key's later record first
- [K28](bugs/bug-K28-growth-known-to-one-broker.md). A watermark could pass the first records of a new partition that only one broker had
- [F4](bugs/bug-F4-release-behind-output.md). A rescale fenced every healthy worker that had a record waiting for an offline output
- [K12](bugs/bug-K12-lost-journal-tail.md). The lost tail of a dead worker's journal doubled results
- [K27](bugs/bug-K27-lost-output-tail.md). An output that lost its tail lost results in silence
- [A13](bugs/bug-A13-upsert-order.md). An upsert topic could end on an old value, depending on where the commits fell
- [F7](bugs/bug-F7-healthy-while-an-output-hangs.md). A partition gives no results while the job is called healthy
- [L3](bugs/bug-L3-producer-state-older-than-a-day.md). After two days' stop, an output blocks although the broker remembers its producer
- [K21](bugs/bug-K21-grown-output.md). After an output gains partitions, keys go to the wrong one
- [K24](bugs/bug-K24-skipped-record-comes-late.md). A record that an operator skipped can still appear, out of order
- [K26](bugs/bug-K26-compacted-output-and-short-expiry.md). A compacted output repeats batches if the brokers forget producers in under a day
- [L10](bugs/bug-L10-append-by-name.md). On Kafka 3.9, a fenced worker that slept through `replace-journal` repeated a commit's outputs
- [A9](bugs/bug-A9-sides-of-a-join.md). An upgrade that wrote a join from its other side was accepted, and read stored orders as payments
- [A16](bugs/bug-A16-abandoned-state-comes-back.md). Abandoned state came back, as timers in the job's own function and as old values
- [C10](bugs/bug-C10-worker-that-missed-an-upgrade.md). A worker that had missed an upgrade was admitted beside code whose records it could not read
- [V9](bugs/bug-V9-answers-and-encodings.md). A call that was run again got the answer that it had changed, and Avro and Protobuf broke the rules for codecs
- [K39](bugs/bug-K39-join-before-its-table.md). A join did not wait for its table
- [K29](bugs/bug-K29-a-brokers-wrong-clock.md). One broker's wrong clock can let a batch in twice
- [A4](bugs/bug-A4-many-records-of-one-instant.md). Many records of one key and timestamp blocked a join or inTimeOrder for good
- [A6](bugs/bug-A6-shared-state-name.md). A function and an aggregate shared their state if it had the same name
- [A14](bugs/bug-A14-skipped-sliding-window.md). Skipping the timer of one sliding window lost the windows after it
- [K38](bugs/bug-K38-timer-skip-never-spent.md). A skip of a timer was never spent, and then skipped another
- [K40](bugs/bug-K40-reads-show-expired-state.md). A read by key showed state that had expired
- [A17](bugs/bug-A17-five-silent-mistakes.md). Five smaller ways to a wrong result with no error
- [S8](bugs/bug-S8-list-walk-misses-additions.md). A walk over a list missed what was added once the list had been emptied
- [K5](bugs/bug-K5-damage-in-the-store-goes-unseen.md). Damage in the store went unseen, and a restart destroyed the last good copy
- [R4](bugs/bug-R4-latest-differs-between-shards.md). A shard of `import --start latest` that runs later skips events
- [R5](bugs/bug-R5-partial-import-called-complete.md). An import that lacks part of its input is called complete
- [K13](bugs/bug-K13-empty-start-on-a-new-kafka.md). On a Kafka that was made again, the job starts empty beside its own files
- [C11](bugs/bug-C11-refused-up.md). After a refused `up --from-savepoint`, a local cluster could never be started again
- [C8](bugs/bug-C8-lost-claim.md). After `accept-store`, the savepoint that a job still read was shown as unused
- [N12](bugs/bug-N12-worker-directory.md). A worker deleted a store that was at `DIR/runs`, and everything under `DIR/warm-up`
- [K32](bugs/bug-K32-savepoint-objects-deleted-unseen.md). A savepoint's objects could be deleted with no warning
- [C9](bugs/bug-C9-early-deletion.md). A job that was restored on other partitions could not start once its unused savepoint was deleted
- [K31](bugs/bug-K31-savepoint-with-no-topic-id.md). A savepoint with no topic id is restored on any topic of that name
- [R6](bugs/bug-R6-late-deletion-hits-the-next-import.md). A late request of a deletion destroyed the next import of that id
- [R7](bugs/bug-R7-edited-meter-loses-a-slot.md). Editing a meter of 0.1 in an export drops its newest slot
- [C15](bugs/bug-C15-misspelt-state.md). An import took a misspelt state name if the value was given as bytes
- [K6](bugs/bug-K6-purged-control-log.md). A purged control log cost all state since the last savepoint
- [K33](bugs/bug-K33-lost-journal-and-a-stopped-worker.md). A lost journal cost all state since the last savepoint if any worker had stopped
- [N4](bugs/bug-N4-numeric-keys.md). `get` of one numeric key said that it had no state, or showed another key's
- [V7](bugs/bug-V7-keys-as-written.md). A read by name missed a key that its producer wrote in another way than its codec
- [K16](bugs/bug-K16-record-that-exhausts-the-heap.md). One record that exhausts the heap kills every worker, and nothing names it
- [A8](bugs/bug-A8-forced-skip-reads-time.md). With event time, `skip-record --force` did not skip a record that kills workers
- [K17](bugs/bug-K17-view-that-hangs.md). A view that hangs lets a reader kill one worker with each read
- [V4](bugs/bug-V4-handlers-that-hang.md). 32 handlers that hung stopped all of a worker's services, reads and metrics
- [V1](bugs/bug-V1-answers-behind-a-slow-request.md). One slow request ran every worker out of memory
- [K41](bugs/bug-K41-spares-repeat-effects.md). Spares ran a job's code on real records, with all its own effects
- [S9](bugs/bug-S9-state-on-another-thread.md). State that was read from a parallel stream gave wrong values
- [L4](bugs/bug-L4-blocked-range-fills-heap.md). One blocked range made its worker run out of memory
- [S1](bugs/bug-S1-unsaved-spans.md). Restarts while the store took no uploads left a range that no worker could load
- [S4](bugs/bug-S4-hot-key-fold.md). One hot key with a map ran its worker out of memory in a snapshot
- [F5](bugs/bug-F5-leader-that-cannot-reach-workers.md). A leader that hears the workers but cannot reach them fences them all
- [F8](bugs/bug-F8-work-for-a-worker-that-is-cut-off.md). A worker that cannot reach Kafka or the store is given work
- [N6](bugs/bug-N6-workers-with-different-parameters.md). Workers of one local cluster get different parameters
- [N13](bugs/bug-N13-seven-small-faults-of-the-node.md). Seven small faults of commands, tokens and settings
- [N10](bugs/bug-N10-other-users-of-the-machine.md). `--secrets` does not keep out other users of the machine
- [N8](bugs/bug-N8-ready-holds-up-the-liveness-probe.md). Callers with no token can make a worker with slow calls fail its liveness probe
- [D1](bugs/bug-D1-log-deleted-by-hand.md). A broker whose log had been deleted by hand led it, and the others erased theirs
- [D2](bugs/bug-D2-two-old-disks-of-five.md). Two old disks among five voters erased what the quorum had committed
- [D3](bugs/bug-D3-torn-earlier-segment.md). A log with a torn segment before its last was taken to be whole
- [D4](bugs/bug-D4-give-up-left-in-a-script.md). A `--give-up` that was left in a script gave up a broker that had come back
- [E12](bugs/bug-E12-idle-behind-slow-writes.md). A partition passes for idle while its events wait behind slow writes
- [E2](bugs/bug-E2-trial-that-never-ends.md). A slow worker with new code could not join a busy job
- [GR4](bugs/bug-GR4-trial-that-waits-for-a-trimmed-span.md). A change of the graph began over a minute late
- [E4](bugs/bug-E4-deposed-broker-makes-a-producer-repeat.md). A deposed broker made an idempotent producer write a batch twice
- [E7](bugs/bug-E7-replace-journal-drops-receipts.md). After `replace-journal`, an output's loss of earlier results goes unseen
- [E8](bugs/bug-E8-partial-old-file-is-overwritten.md). An old file with only part of a range is overwritten from a damaged store
- [G1](bugs/bug-G1-trim-of-a-replaced-journal.md). A leader that woke from a freeze could trim a replaced journal
- [G10](bugs/bug-G10-fence-in-the-place-of-a-lost-commit.md). A worker missed a fence that lay at the offset of a lost commit
- [G20](bugs/bug-G20-held-commit-lands-behind-the-fence.md). A commit that was held up landed behind a fence, and counted
- [G24](bugs/bug-G24-claim-in-the-place-of-a-lost-record.md). A leader missed a claim that lay at the offset of a lost record
- [G5](bugs/bug-G5-unchecked-outputs-fill-the-control-log.md). A large fleet that restarted could fill the control log with unchecked outputs
- [G6](bugs/bug-G6-offline-output-and-a-lost-journal-tail.md). A journal's lost tail doubled results if an output stayed offline for over a minute
- [G7](bugs/bug-G7-recovery-forgets-a-stop.md). `--recover-job` woke a job that had stopped for good
- [H1](bugs/bug-H1-skip-and-a-stamp-that-is-ahead.md). A skipped record comes late if the journal's broker was a few minutes ahead
- [H20](bugs/bug-H20-worker-and-journal-share-a-wrong-time.md). A wrong clock that a worker shared with its journal's broker expired state and made events late
- [H3](bugs/bug-H3-state-of-a-topic-that-was-compacted.md). Expired producer state is believed once compaction has been turned off
- [H4](bugs/bug-H4-lagging-broker-hides-a-growth.md). A broker that is behind lets a job go on with an output's old number of partitions
- [H5](bugs/bug-H5-controller-stopped-right-after-its-workers.md). An orderly stop leaves results in doubt if the controller is stopped right after the workers
- [I4](bugs/bug-I4-slow-disks-close-brokers.md). Slow disks keep a cluster of `tidewater broker` from serving
- [O2](bugs/bug-O2-many-carried-backlogs.md). Many fenced terms that had carried their backlogs could still fill a controller's memory
- [P1](bugs/bug-P1-fresh-copy-of-the-store.md). A fresh copy of the store passed for it under a running worker, or on a new leader
- [Q1](bugs/bug-Q1-copy-of-a-compacted-input.md). `savepoint copy-unread` copied what compaction had left, and said nothing
- [Q2](bugs/bug-Q2-unfinished-copy-waived.md). `--skip-lost-input` also let a job start on an unfinished copy
- [Q21](bugs/bug-Q21-followers-unwatched-between-reads.md). Followers went unwatched between two reads
- [Q3](bugs/bug-Q3-middle-of-an-export.md). An import of only the middle of an export was called complete
- [Q6](bugs/bug-Q6-one-failed-write-dropped-old-files.md). One failed write made a restarted worker drop its old files
- [Q8](bugs/bug-Q8-replica-under-a-running-worker.md). An exact replica of the store passes for it under a running worker
- [Q9](bugs/bug-Q9-shards-with-different-offsets.md). Shards that were given different files of offsets made a complete savepoint
- [U2](bugs/bug-U2-changes-that-descriptions-missed.md). An upgrade could still lose or misread values through a oneof, a Protobuf enum or a JSON set
- [U3](bugs/bug-U3-field-returns-by-another-path.md). A field that was given up could come back where its type was used a second time
- [U4](bugs/bug-U4-code-that-described-no-fields.md). An upgrade is not checked against code that described no fields
- [X1](bugs/bug-X1-kills-block-a-sound-call.md). Kills could block a sound record, or decline a key's view, until an operator came
- [X3](bugs/bug-X3-view-that-hangs-for-many-keys.md). A reader could still end a worker with each new key whose view hangs
- [Z1](bugs/bug-Z1-stranger-copies-a-log.md). A stranger could copy logs from brokers, or give them forged ones
- [Z11](bugs/bug-Z11-function-hides-a-changed-record.md). A function that caught its own exceptions hid a branch's change to a shared record
- [Z13](bugs/bug-Z13-same-input-was-overruled.md). `--fresh-input` overruled `--same-input` in silence
- [Z14](bugs/bug-Z14-unfinished-copy-of-another-savepoint.md). A job started on an unfinished copy that had been made for another savepoint
- [Z2](bugs/bug-Z2-log-deleted-after-a-clean-stop.md). A log that was deleted after a clean stop could be elected while it caught up
- [Z3](bugs/bug-Z3-handler-consumes-its-request.md). A service whose handler consumed its request was asked twice, and the second answer counted
- [Z4](bugs/bug-Z4-timers-of-a-namesake.md). A removed operator's timers still fired if any state was named after it
- [Z5](bugs/bug-Z5-json-names-that-hash-alike.md). `JsonCodec` and the metering job rejected sound records because of the names in other records
- [Z7](bugs/bug-Z7-shards-with-other-lines.md). Shards that were given different files about the same keys made a complete savepoint
- [Z9](bugs/bug-Z9-protobuf-list-becomes-a-map.md). An upgrade could turn a repeated Protobuf field into a map, which drops repeats
- [L8](bugs/bug-L8-first-address-only.md). A node tried only the first address of a broker's name
- [R9](bugs/bug-R9-topic-slow-to-show.md). A controller exited, and said to create a topic that it had just created
- [K51](bugs/bug-K51-kafka-3-9-and-lost-disks.md). On Kafka 3.9 an emptied voter cannot join, and a lone copy's lost tail cannot be seen
- [F9](bugs/bug-F9-joining-while-an-output-is-offline.md). While any partition of any output is offline, a worker that joins processes nothing
- [L7](bugs/bug-L7-clock-step-while-the-journal-is-lost.md). If a worker's clock was stepped while the journal was lost, `replace-journal` never ended
- [R2](bugs/bug-R2-marks-grow-with-the-square.md). Marks alone keep a worker with many partitions from doing its work
- [R3](bugs/bug-R3-unreadable-commit-of-marks.md). A round of marks can make a commit that no controller can read
- [A7](bugs/bug-A7-json-that-cannot-be-read.md). `JsonCodec` committed state that it could not read, which blocked the range and every upgrade
- [V8](bugs/bug-V8-field-of-a-set-element.md). An upgrade that removed a field of a record in a set was accepted, and then a range blocked
- [A12](bugs/bug-A12-timer-before-watermark.md). A processing-time timer before a window blocked the job at its start
- [R8](bugs/bug-R8-cut-read.md). A read from S3 that was cut short was never tried again
- [K44](bugs/bug-K44-store-slower-than-the-timeouts.md). A store that was always slower than the fixed timeouts stopped the job for good
- [K20](bugs/bug-K20-deleted-state-keeps-its-space.md). Deleted state kept its space and its bytes
- [K49](bugs/bug-K49-files-of-a-dead-repartitioning.md). A controller that died while it repartitioned a savepoint left files for ever
- [S6](bugs/bug-S6-view-of-a-huge-key.md). One read kept all that its view scanned in memory
- [V5](bugs/bug-V5-timed-out-request-still-open.md). A request that timed out freed its place although it was still open
- [K18](bugs/bug-K18-parked-inside-synchronized.md). A busy worker hung if a call was parked inside `synchronized`
- [K42](bugs/bug-K42-hang-on-old-state.md). A call that hangs only on old state blocks a sound record
- [R1](bugs/bug-R1-many-ranges.md). A worker with about 2,000 ranges processed nothing
- [S7](bugs/bug-S7-copies-side-by-side.md). Calls of several ranges held their copies of large maps at once
- [S5](bugs/bug-S5-long-map-keys.md). Long map keys filled the heap, unseen by the cache's budget
- [S10](bugs/bug-S10-values-over-a-mebibyte.md). Values of a little over 1 MiB ran a worker out of memory after a failover
- [K65](bugs/bug-K65-seed-10611728.md). The simulator's seed 10611728 does not catch up within its minute
- [K43](bugs/bug-K43-sick-worker-keeps-its-ranges.md). A sick worker keeps its ranges
- [K19](bugs/bug-K19-active-worker-with-no-ranges.md). A worker is left active with no ranges
- [C12](bugs/bug-C12-unequal-failure-timeouts.md). Workers with a longer `failure-timeout` than the controller's are fenced for ever
- [N9](bugs/bug-N9-dns-rebinding-with-insecure.md). With `--insecure`, a web page can read keys and rescale
- [N11](bugs/bug-N11-local-kafka-admits-any-certificate.md). The Kafka of `up --secrets` admits any certificate of the authority
- [K47](bugs/bug-K47-stolen-keys-and-handshake-floods.md). A stolen key cannot be revoked, and handshakes share a thread with heartbeats
- [K48](bugs/bug-K48-clock-outside-the-certificate.md). A node whose clock is outside its certificate's dates exits
- [K22](bugs/bug-K22-five-defects-for-a-new-user.md). Five defects that a new user meets
- [C13](bugs/bug-C13-clock-jump-stops-the-schedule.md). A forward jump of the leader's clock turns the schedule off
- [C14](bugs/bug-C14-no-load-after-reset-input.md). After `reset-input` on a re-created topic, the load policy sees no load
- [E1](bugs/bug-E1-no-collection-while-a-savepoint-waits.md). Nothing was collected while a savepoint waited for its cut
- [E10](bugs/bug-E10-directories-above-a-cluster.md). The directories above a local cluster's are not checked
- [E11](bugs/bug-E11-cluster-record-is-readable.md). Other users can read `cluster.json` in a directory that was open already
- [E20](bugs/bug-E20-silence-when-commits-slow-down.md). A worker published nothing for a minute when its commits slowed down
- [E9](bugs/bug-E9-deletions-above-a-working-set.md). Deletions above a saved working set are not merged away within a day
- [G21](bugs/bug-G21-trimmed-fence-in-the-place-of-a-lost-commit.md). A worker missed a fence in a lost commit's place once that was trimmed
- [G22](bugs/bug-G22-lost-journal-tail-on-kafka-3-9.md). On Kafka 3.9 a failover took a restarted journal for one that could have lost nothing
- [G23](bugs/bug-G23-needless-wait-for-last-batches.md). A failover waited for a worker that was known to be gone, and afresh under each leader
- [G8](bugs/bug-G8-second-loss-of-an-output.md). An output's second, deeper loss went unnoticed
- [H2](bugs/bug-H2-node-and-broker-share-a-wrong-clock.md). A held-back batch stayed good for too long if a node and the journal's broker shared a wrong clock
- [H21](bugs/bug-H21-floor-outlasts-an-earlier-leader.md). A record was published twice after a leader came back in an unclean election
- [I1](bugs/bug-I1-many-sources.md). A worker that came back after many failures could take from a dozen others
- [I2](bugs/bug-I2-brokers-clock-blocks-a-new-worker.md). One broker's wrong clock stopped a job with a time to live once a worker restarted
- [I20](bugs/bug-I20-pledges-and-an-unclean-election.md). Pledges left out a replica that an unclean election could choose
- [I3](bugs/bug-I3-leader-cut-from-an-output.md). A failover waits while the leading controller is cut off from an output's broker
- [I5](bugs/bug-I5-lease-awaits-a-lost-tail.md). A broker whose copy of the quorum's log lost a long tail serves nobody for a while
- [I6](bugs/bug-I6-files-that-nobody-deleted.md). A disk's probe, and late copies of the control state, were never deleted
- [I7](bugs/bug-I7-no-leader-from-an-earlier-question.md). A first call to a distant broker could fail with "no leader"
- [J1](bugs/bug-J1-sorted-sets-broke-sound-types.md). Sorting sets in JSON broke sound types
- [J2](bugs/bug-J2-fingerprint-needs-a-hash.md). A flow with two branches failed on records with no usable hash
- [M1](bugs/bug-M1-fifth-large-batch.md). More than four partitions with very large batches took quadratic time
- [O1](bugs/bug-O1-expiry-that-cannot-be-read.md). A very short producer expiry that the job may not read leaves its outputs unguarded
- [Q10](bugs/bug-Q10-two-readers-share-a-turn.md). Two readers of one partition shared a turn at very large batches
- [Q20](bugs/bug-Q20-late-listing-sends-a-range-back.md). A late listing sent a sound range on its way back
- [Q22](bugs/bug-Q22-faltering-follower-stops-idleness.md). A follower that faltered now and then kept a partition from going idle
- [Q4](bugs/bug-Q4-spans-of-a-joined-range.md). A joined range held the spans of all its parts in memory at once
- [Q5](bugs/bug-Q5-job-started-from-a-damaged-savepoint.md). A job started from a damaged savepoint, and stopped half way
- [Q7](bugs/bug-Q7-untrue-answers-about-deleted-savepoints.md). Two untrue answers about deleted savepoints
- [T1](bugs/bug-T1-abandoned-cut-stays-paused.md). A deposed controller left a savepoint's pause standing
- [U1](bugs/bug-U1-sound-keys-refused.md). The trial of keys refused a sound job for good, even from its own savepoint
- [U5](bugs/bug-U5-wrong-controller-ready-at-first.md). A controller with other code said that it was ready until it had read the control log
- [W1](bugs/bug-W1-readers-key-reaches-the-codec.md). A reader's key can make a trusting codec exhaust a node's heap
- [X2](bugs/bug-X2-move-waits-for-an-unrelated-fence.md). A move held requests back for 11.5 s after a change of leader, or a fence elsewhere
- [X21](bugs/bug-X21-lone-new-worker-is-never-used.md). A job that was short of workers did not use its only one with new code
- [X22](bugs/bug-X22-codec-that-differs-in-each-process.md). A codec with a constant that differs in each process grew the control state for ever
- [X4](bugs/bug-X4-trial-refuses-a-codec-that-encrypts.md). The trial refused an unchanged codec that encrypts
- [Y1](bugs/bug-Y1-assignments-pile-up.md). Assignments piled up in the leader while the control log took no writes
- [Y2](bugs/bug-Y2-leader-alone-with-dead-workers.md). A leader that was cut off with only dead workers kept the lead
- [Y22](bugs/bug-Y22-replace-journal-waits-for-a-handler.md). A lost journal could not be replaced while a handler hung
- [Y3](bugs/bug-Y3-clock-set-back-undoes-a-rescale.md). A clock that was set back undid an operator's rescale
- [Y4](bugs/bug-Y4-worker-cut-from-its-input.md). A worker that alone cannot read its input keeps its ranges
- [Y5](bugs/bug-Y5-probes-by-name-refused.md). A node with `--insecure` refused probes that came by an unlisted name
- [Y6](bugs/bug-Y6-connection-during-a-renewal.md). A connection that was accepted during a renewal kept the removed authority
- [Z10](bugs/bug-Z10-zstd-windows-outside-the-heap.md). Very large zstd batches can take over 500 MB outside a worker's heap
- [Z12](bugs/bug-Z12-sets-that-only-their-field-can-write.md). A set could not be written if its elements needed their field's annotations
- [Z6](bugs/bug-Z6-fifth-partition-starves.md). Four partitions with very large batches could keep a fifth waiting for ever
- [Z8](bugs/bug-Z8-idle-buffers-of-large-values.md). Values of 4 MB in several ranges ran a worker out of memory after a failover
- [G11](bugs/bug-G11-offline-output-asked-for-every-term.md). An offline output was asked again and again for every fenced term
- [F11](bugs/bug-F11-no-verdict-without-a-savepoint.md). `tidewater chaos --job shop` gave no verdict if no savepoint was completed
- [F12](bugs/bug-F12-no-verdict-after-expired-output.md). `tidewater chaos` could end in `expired-output` with no verdict
- [K59](bugs/bug-K59-milder-quota.md). The `quota` fault had been made milder
- [K60](bugs/bug-K60-deposed-broker-never-caught-its-bug.md). `deposed-broker` was made milder, and has never caught the bug that it is for
- [K61](bugs/bug-K61-lost-objects-on-fresh-workers.md). `lost-objects` tested only workers that had just restarted
- [K62](bugs/bug-K62-slow-follower-check-nearly-empty.md). The `slow-follower` check could be nearly empty
- [K64](bugs/bug-K64-model-of-outputs-is-behind.md). The model of outputs lacks the publisher's shortcut
- [K66](bugs/bug-K66-changed-tests-with-no-second-reader.md). Changes to fault tests had had no second reader
- [E21](bugs/bug-E21-one-broker-led-everything.md). In the check of the promises, one broker led every partition
- [Y30](bugs/bug-Y30-ranges-differ-after-a-hang.md). After a hang, the ranges of a partition differed on which events were late
- [E40](bugs/bug-E40-retry-into-a-wiped-partition.md). A worker's own retry repeats a batch in a wiped partition
- [G40](bugs/bug-G40-late-results-forgotten-by-the-next-leader.md). A wide job's next leader did not look for a lost commit's late results
- [TC1](bugs/bug-TC1-timers-see-the-watermark-go-back.md). A key's processing-time timers saw the watermark go back
- [TC2](bugs/bug-TC2-small-records-with-large-results.md). A few hundred small records of one key and timestamp blocked a join or inTimeOrder for good
- [TC3](bugs/bug-TC3-stall-behind-a-trimmed-span.md). Ranges stalled for ever behind a released epoch whose span had been trimmed
- [TC4](bugs/bug-TC4-join-behind-a-function-does-not-wait.md). A join did not wait for its table if the stream first passed a function or a window
- [TK1](bugs/bug-TK1-compacted-table.md). An outage and a compacted table gave wrong joins
- [TK2](bugs/bug-TK2-requests-out-of-order-without-a-partitioner.md). With `Partitioner.NONE`, one key's requests to a service ran together and out of order
- [TK3](bugs/bug-TK3-json-null.md). `JsonCodec` committed `null`, which it could not read
- [TK4](bugs/bug-TK4-json-without-its-fields.md). `JsonCodec` wrote `{}` for a value whose fields it could not see
- [TK5](bugs/bug-TK5-json-inputs-past-the-rules.md). Three inputs got past `JsonCodec`'s rules for bad records
- [TK6](bugs/bug-TK6-a-failed-view-says-no-state.md). A read said that a key had no state if its view met a `BadRecordException`
- [TK8](bugs/bug-TK8-late-event-loses-its-time.md). A late event lost its time
- [TO1](bugs/bug-TO1-savepoint-of-an-upgrade-has-the-new-format.md). The savepoint that `upgrade` took to go back to could have the new format
- [TO2](bugs/bug-TO2-repeats-behind-the-watermark.md). After a remedy, a window blocked on every repeated record
- [TO3](bugs/bug-TO3-import-drops-fields.md). An import dropped fields of JSON state, and forgot what was abandoned
- [TO4](bugs/bug-TO4-time-to-live-changes-its-clock.md). An upgrade that changed the clock of a time to live deleted live state
- [TO5](bugs/bug-TO5-copy-makes-events-late.md). `savepoint copy-unread` made events late that were on time
- [TO6](bugs/bug-TO6-export-after-a-time-to-live.md). After a state was given a time to live, its job's exports could not be imported
- [TO7](bugs/bug-TO7-going-back-to-a-stop-repeats-results.md). Going back to a savepoint that had stopped its job repeated results without consent
- [TO8](bugs/bug-TO8-up-after-vouching.md). After `--same-fields`, `up` refused to replace a dead process
- [TR1](bugs/bug-TR1-savepoint-holds-up-replace-journal.md). `replace-journal` waited for ever for a savepoint that needed the lost journal
- [Y40](bugs/bug-Y40-too-many-hangs-change-what-is-late.md). After more than 256 hangs, the ranges of a partition differed on which events were late
- [L40](bugs/bug-L40-timers-with-reserved-tags.md). A timer whose tag began with U+0001 or U+0002 never fired
- [TC5](bugs/bug-TC5-state-expires-before-the-first-watermark.md). Before the first watermark, state that a processing-time timer wrote expired at once
- [TC6](bugs/bug-TC6-an-upsert-goes-back-after-an-eviction.md). An upsert topic ended on a key's old value if the key left the cache in mid-commit
- [TK10](bugs/bug-TK10-avro-resolutions.md). An upgrade of an Avro schema could change stored values
- [TK13](bugs/bug-TK13-case-of-a-sealed-interface.md). A read by name left out which case of a sealed interface a value is
- [TK14](bugs/bug-TK14-a-table-waits-for-a-stream.md). After two joins in a row, a third join's whole backlog was joined with nothing
- [TK9](bugs/bug-TK9-a-pause-times-requests-out.md). A short pause of a worker made its open requests time out, and the job's fallback was committed
- [TO10](bugs/bug-TO10-copy-of-an-input-that-grew-twice.md). After two growths, `copy-unread --key-order partitions` reordered a key's events
- [TO9](bugs/bug-TO9-journal-lost-after-an-orderly-stop.md). A journal that was lost after an orderly stop cost all state
- [X40](bugs/bug-X40-avro-and-protobuf-change-values.md). `AvroCodec` and `ProtobufCodec` wrote some values as other values
- [E41](bugs/bug-E41-restore-adopts-a-grown-output.md). A job from a savepoint adopted a grown output unasked
- [TA1](bugs/bug-TA1-import-changes-a-clock.md). An import let a time to live change its clock
- [TA2](bugs/bug-TA2-sound-json-inputs-refused.md). The new rules for JSON inputs refused sound records
- [TA3](bugs/bug-TA3-json-losses-that-passed.md). Four losses passed `JsonCodec`'s comparison
- [TA4](bugs/bug-TA4-avro-losses-that-passed.md). Three losses passed `AvroCodec`'s check
- [TA5](bugs/bug-TA5-clock-that-was-never-noted.md). A job that came from an earlier build never had its clock noted
- [TB1](bugs/bug-TB1-table-in-a-backlog.md). Compaction during a table's first load gave wrong joins
- [TD1](bugs/bug-TD1-savepoint-with-no-copier.md). `replace-journal --go-back` waited for ever for a savepoint whose worker had died
- [TK11](bugs/bug-TK11-blocked-on-the-first-record.md). A job that was blocked on its first record skipped what retention deleted
- [TK12](bugs/bug-TK12-late-change-of-as-table.md). A table from `asTable()` lost a late change for good
- [X41](bugs/bug-X41-number-for-an-enum.md). `JsonCodec` took a number in an input for an enum's constant
- [X42](bugs/bug-X42-order-of-a-keys-getters.md). A JSON key with several getters had other bytes in another process
- [X43](bugs/bug-X43-abandoned-name-in-another-stage.md). A name that was abandoned in one stage later dropped another stage's state unasked
- [TB2](bugs/bug-TB2-way-out-blocks-again.md). The way out of a blocked `joinAsOf` table blocked again
- [TE1](bugs/bug-TE1-as-table-in-a-backlog.md). Compaction during the first load of an `asTable()` gave a wrong join
- [TE2](bugs/bug-TE2-late-row-mapped-twice.md). A late row was mapped once for each join
- [TE4](bugs/bug-TE4-on-late-replaced.md). A join replaced the author's own `onLate`
- [TE5](bugs/bug-TE5-eleventh-pause.md). A long call that met eleven pauses still committed the job's fallback
- [TE6](bugs/bug-TE6-early-timer-keeps-a-value-alive.md). One early timer kept a value from expiring for a whole backfill
- [TF1](bugs/bug-TF1-getter-with-a-default.md). JSON state whose getter gives a default for null blocked its range
- [TF2](bugs/bug-TF2-number-for-an-enum-with-codes.md). A number in a JSON input passed for a constant of an enum whose codes are text
- [TF3](bugs/bug-TF3-order-lost-behind-an-interface.md). JSON state lost its order where a field was declared by an interface
- [Y41](bugs/bug-Y41-a-removal-from-an-expiring-list-takes-too-much.md). A removal from a list with a time to live took elements that an earlier event should still see
- [TF6](bugs/bug-TF6-import-with-a-shared-abandoned-name.md). An export could not be imported if one stage had abandoned a name that another keeps
- [TF7](bugs/bug-TF7-import-adopts-a-grown-output.md). A job from an imported export adopted a grown output unasked
- [TG1](bugs/bug-TG1-null-that-came-back-as-a-default.md). A null in JSON state came back as its field's default
- [TG2](bugs/bug-TG2-own-late-function-changed-the-row.md). A job's own function for late events could change the row that a join got
- [TG3](bugs/bug-TG3-late-rows-in-the-order-of-the-joins.md). Late rows took a flow's branches in another order, and blocked a sound job
- [TG4](bugs/bug-TG4-number-for-an-enum-with-letters.md). A number in a JSON input passed for a constant of an enum whose codes are letters
- [TG5](bugs/bug-TG5-default-beside-a-set.md). JSON state with a getter's default and a set blocked its range
- [TG6](bugs/bug-TG6-one-growth-and-a-clock-that-steps-back.md). A refusal sent the copy of an input that had grown once into the wrong order
- [TG7](bugs/bug-TG7-own-late-function-saw-a-changed-row.md). A job's own function for late events saw a row that a map had changed
- [TG8](bugs/bug-TG8-default-of-an-oddly-named-field.md). A getter's default blocked its range if Jackson named the property differently
- [TJ1](bugs/bug-TJ1-another-getter-excused-a-null.md). Another field's getter let a null in JSON state come back as a default
- [TJ2](bugs/bug-TJ2-default-in-a-class-with-no-setter.md). A getter's default still blocked its range if the class had no setter
- [A2](bugs/bug-A2-rejected-record-moves-watermark.md). A record that was rejected still moved the watermark
- [K10](bugs/bug-K10-event-from-the-future.md). One event from the future made its partition late for good
- [L11](bugs/bug-L11-crash-and-retention.md). A crash, a long stop and retention block the job, and the remedy doubles records
- [K37](bugs/bug-K37-unchecked-state.md). An upgrade can misread state that is not declared, or whose format changed under the same name
- [V3](bugs/bug-V3-old-request-after-a-move.md). After a move or a pause, a key's old request can end after its later ones
- [K23](bugs/bug-K23-wiped-topic-and-a-late-batch.md). A batch is repeated if its topic is wiped while a copy is on its way
- [L5](bugs/bug-L5-outage-of-an-emptied-output.md). A broker's outage blocks an output that retention has emptied
- [H22](bugs/bug-H22-probes-in-unused-journals.md). Probes of clocks stay in journal partitions that no term uses
- [I10](bugs/bug-I10-lost-output-tail-on-kafka-3-9.md). On Kafka 3.9 an output's lost tail could go unreported
- [X20](bugs/bug-X20-notes-that-do-not-fit-block-an-upgraded-job.md). Notes that did not fit blocked an upgraded job after a crash or a merge
- [TF4](bugs/bug-TF4-three-growths-and-few-keys.md). After three growths, `copy-unread --key-order partitions` still reordered the events of a few keys
- [TF5](bugs/bug-TF5-missing-primitive-beside-a-setter.md). A missing primitive can be read as 0 if its class has a setter or a creator
- [K67](bugs/bug-K67-checkers-that-excuse-too-much.md). Checkers excused more than the fault explained
- [EV1](bugs/bug-EV1-noexec-taken-for-damage.md). With a `noexec` temporary directory, sound input was taken for damage
- [W251](bugs/bug-W251-late-records-dropped-by-a-skip.md). A skip of all late records dropped those that the dead letters could have taken
- [W252](bugs/bug-W252-records-of-1969.md). Records with no Kafka timestamp went to a window of 1969
- [O3](bugs/bug-O3-deposed-when-kafka-turns-slow.md). A sound leader was deposed when Kafka turned slow
- [FL1](bugs/bug-FL1-a-passing-backlog-moves-the-fleet.md). A backlog of a few seconds can move a quarter of a large job's state
- [FL2](bugs/bug-FL2-slow-links-fence-many-workers.md). When many links to the brokers are slow, workers are fenced in vain
- [FL3](bugs/bug-FL3-failovers-read-every-output.md). A slow store made failovers read every output partition
- [FL5](bugs/bug-FL5-restart-planned-too-soon.md). A whole restart made its plan while most workers were still waiting to join
- [O4](bugs/bug-O4-held-results-count-as-in-doubt.md). Results that were only held back counted as in doubt
- [P2](bugs/bug-P2-pool-of-a-longer-name.md). A savepoint relied on the files of a job with a longer name
- [ST1](bugs/bug-ST1-offsets-from-a-spreadsheet.md). A spreadsheet's offsets were misread
- [ST2](bugs/bug-ST2-wrong-counts-on-a-mirror.md). Two ways to wrong counts on a mirror
- [ST3](bugs/bug-ST3-settings-that-kafka-never-got.md). Settings of `--kafka-config` that had no effect
- [SK1](bugs/bug-SK1-misplaced-record-waits-for-a-silent-broker.md). A misplaced record holds up its range while an unrelated broker is silent
- [SK3](bugs/bug-SK3-sound-record-rejected-on-the-word-of-laggards.md). A sound record could be rejected when only one broker knew of a growth
- [CP1](bugs/bug-CP1-compaction-cut-to-single-hashes.md). Compaction was cut down to single hashes
- [E6](bugs/bug-E6-lost-commits-results-arrive-late.md). A lost commit's results that arrive after the check are doubled
- [MV1](bugs/bug-MV1-backlog-without-room.md). After a long outage of the store, uploading the backlog needed disk that the backlog had used up
- [MV2](bugs/bug-MV2-hung-store-takes-all-threads.md). If a worker died while the store hung, the survivor's own ranges stopped too
- [MV3](bugs/bug-MV3-joining-worker-is-given-a-backlog.md). A worker that joined as the store returned was given ranges with a backlog, which stood still
- [MV4](bugs/bug-MV4-rescale-undoes-a-drain.md). A rescale undid a drain that had been confirmed
- [MV5](bugs/bug-MV5-moves-queue-without-end.md). Orders that came while a worker could not hand over queued moves without end
- [CM1](bugs/bug-CM1-hold-needs-a-controller.md). After a move during a stall, results waited for a controller though Kafka and both workers were well
- [CM2](bugs/bug-CM2-stalls-stop-every-range.md). A few stalled output partitions stopped every range of a worker
- [CM3](bugs/bug-CM3-commit-too-large-for-a-quota.md). A stall made a commit that was too large for the read quota, so a failover could not end
- [CM4](bugs/bug-CM4-too-few-replicas-fence-workers.md). A rescale while an output had too few replicas got the old owners fenced
- [AC1](bugs/bug-AC1-input-exhausts-the-heap.md). One input exhausted each worker's heap
- [AC2](bugs/bug-AC2-avro-empty-records.md). Nested empty Avro records hung a worker
- [BK1](bugs/bug-BK1-restored-join-sees-later-rows.md). A job from a savepoint joined its backlog with later rows
- [BK3](bugs/bug-BK3-start-ignored.md). `--start` was ignored for a stream whose aggregate is a table
- [CL1](bugs/bug-CL1-output-keys-move.md). An output's keys changed their bytes with the rest of their file
- [CL2](bugs/bug-CL2-named-ids-split-a-key.md). With named ids, a key's state started afresh under a second id
- [CL3](bugs/bug-CL3-protobuf-cut-to-fit.md). Protobuf values were cut to the job's types
- [CL4](bugs/bug-CL4-avro-unit-on-one-side.md). Avro read text as a decimal's bytes
- [CL5](bugs/bug-CL5-named-ids-change-a-scale.md). Named Avro schemas were not checked for units
- [CL6](bugs/bug-CL6-broadcast-tombstone-with-a-new-id.md). A broadcast table ignored a tombstone whose key had a schema id that was being looked up
- [CL7](bugs/bug-CL7-deleted-broadcast-row-returns.md). A deleted row of a broadcast table came back after a restart, if its tombstone spelt the key differently
- [CL8](bugs/bug-CL8-protobuf-key-gains-a-field.md). A Protobuf key with an unknown field was another key
- [CL9](bugs/bug-CL9-protobuf-nested-after-a-map.md). A nested message behind a map was taken for its neighbour
- [CL10](bugs/bug-CL10-serde-outage.md). A serde's closed connection made dead letters
- [CL11](bugs/bug-CL11-avro-deleted-reference.md). A soft-deleted reference made a record wait for ever
- [CL12](bugs/bug-CL12-two-versions-of-a-reference.md). Two versions of one Avro reference stopped the job
- [CL15](bugs/bug-CL15-connect-null-as-default.md). The Connect example turned a NULL into its column's default
- [JB1](bugs/bug-JB1-deleted-rows-skipped.md). A new job skipped rows that were deleted later
- [JB2](bugs/bug-JB2-deleted-before-the-first-read.md). `join` lacked a row that was deleted between the job's creation and its first read
- [JB3](bugs/bug-JB3-broadcast-table-once-too-large.md). A broadcast table that had once been too large stopped its stages even after its rows were deleted
- [JB4](bugs/bug-JB4-broadcast-table-counts-deleted-rows.md). A broadcast table with two partitions counted its deleted rows
- [JB5](bugs/bug-JB5-erasure-differs-in-a-backlog.md). With `erasedBy` and allowed lateness, one input gave different invoices in calm and after a restart
- [JB6](bugs/bug-JB6-rejected-by-a-broadcast-table.md). A record that was rejected after a look at a broadcast table moved the watermark
- [JB7](bugs/bug-JB7-first-backlog-in-the-test-kit.md). The test kit gave a join's first backlog later rows than a cluster does
- [JB8](bugs/bug-JB8-erasure-by-a-compacted-table.md). `erasedBy` on a compacted table blocked the job, against the manual and with no word of why
- [KN3](bugs/bug-KN3-join-at-feature-level-0.md). At feature level 0, a pause gave a `join` wrong rows
- [KN10](bugs/bug-KN10-raised-retention.md). Raising `delete.retention.ms` hid a missed tombstone
- [KN11](bugs/bug-KN11-envelope-of-unknown-name.md). A JSON field in an envelope of an unknown name was read as null
- [KN21](bugs/bug-KN21-growth-in-a-load.md). A growth during the load of a grown table blocked a new job for good
- [LD2](bugs/bug-LD2-records-before-a-tombstone.md). A function never saw the records of a key that was deleted later
- [PB1](bugs/bug-PB1-broadcast-rows-return-after-a-growth.md). Deleted rows of a broadcast table came back at a worker's restart, if the table had gained partitions
- [PB6](bugs/bug-PB6-import-of-a-grown-table.md). A job from an import rejected the older rows of a grown table
- [PB7](bugs/bug-PB7-added-partition-taken-for-a-load.md). A restore took a table's added partitions for a first load
- [BK2](bugs/bug-BK2-translation-across-a-cleaned-gap.md). `savepoint translate` printed a wrong offset for a compacted input
- [BK4](bugs/bug-BK4-deletion-after-a-copy-back.md). After a savepoint was copied back, a deletion removed files that a job read
- [BK5](bugs/bug-BK5-short-manifest.md). A manifest that was cut short made every later savepoint hang
- [BK6](bugs/bug-BK6-advice-for-the-wrong-instance.md). Refusals named the wrong instance, and then advised deleting the journal
- [BK7](bugs/bug-BK7-lost-copy-of-the-control-log.md). A lost copy of the control log was never replaced
- [BK8](bugs/bug-BK8-remedies-forget-added-partitions.md). Remedies forgot the partitions that an input had gained
- [BK9](bugs/bug-BK9-copy-onto-a-damaged-file.md). `savepoint copy` reported success for an unusable copy
- [CH1](bugs/bug-CH1-dropped-join.md). A change that drops a join lost the events that it held
- [CH2](bugs/bug-CH2-held-format.md). Held events were decoded with a new codec
- [CH3](bugs/bug-CH3-start-latest.md). A replacing stage read records again
- [CH4](bugs/bug-CH4-replaced-table.md). A kept join answered with the rows of a dropped table
- [CH5](bugs/bug-CH5-held-late.md). Held events were late in a new window
- [KN1](bugs/bug-KN1-held-up-event-sees-a-later-row.md). A `join` showed an event that was held up a row from after it
- [KN2](bugs/bug-KN2-old-stamps-in-a-backlog.md). A pause changed a `join`'s answers if events had old timestamps
- [KN5](bugs/bug-KN5-one-wrong-time.md). One wrong time made the rest of a backlog late
- [LD1](bugs/bug-LD1-renamed-in-order.md). Renaming a step behind inTimeOrder lost its waiting events
- [OD1](bugs/bug-OD1-order-takes-in-harmless-doubts.md). `resume-output` also took in workers that were about to go on by themselves
- [PB2](bugs/bug-PB2-skip-drops-a-whole-instant.md). A skip behind `joinAsOf` dropped all of a key's records of that instant
- [PB3](bugs/bug-PB3-skipped-result-silences-a-window.md). After a skip of one result of a window `withUpdates()`, that window gave no more
- [PB5](bugs/bug-PB5-import-swaps-a-joins-sides.md). An import took an export for code whose join had its sides swapped
- [PB8](bugs/bug-PB8-combined-records-dropped-in-an-upgrade.md). In a rolling upgrade that changed a window's size, new workers dropped what old ones had combined
- [PB10](bugs/bug-PB10-added-erasure-misses-timers.md). An erasure that an upgrade added missed the timers from before the upgrade
- [PB11](bugs/bug-PB11-early-results-added-to-open-windows.md). Windows that were open when an upgrade added `earlyEvery` gave no early result
- [PB12](bugs/bug-PB12-hang-in-an-added-partition.md). A record that hung in an added partition ended one worker after another
- [PB13](bugs/bug-PB13-forced-skip-never-spent.md). A forced skip of a timer that had gone kept every change of the graph from beginning
- [PC1](bugs/bug-PC1-idle-before-senders-reconnect.md). A partition went idle before a Java producer had left a silent broker
- [PC2](bugs/bug-PC2-latest-splits-a-transaction.md). `--start latest` dropped the first half of a transaction that committed later
- [PC3](bugs/bug-PC3-time-starts-at-a-marker.md). `--start TIME` began at a transaction's marker, and counted older events
- [PC4](bugs/bug-PC4-refused-writes-count-as-idleness.md). An outage that stopped writes, but not reads, counted as idleness
- [PC6](bugs/bug-PC6-expired-entries-count-towards-a-limit.md). A read by name counted expired entries towards its limit
- [RC2](bugs/bug-RC2-comma-in-a-brokers-path.md). A comma in a broker's path scattered its data
- [TL1](bugs/bug-TL1-sorted-row-outlives-its-tombstone.md). JB1's fix let a grown table keep a deleted row
- [TL2](bugs/bug-TL2-quiet-stream-is-restored-as-new.md). BK1's fix gave later rows to the backlog of a stream that had been quiet
- [TL3](bugs/bug-TL3-row-changes-during-the-sort.md). A row that changed while a grown table was sorted was missing for earlier events
- [TL4](bugs/bug-TL4-copy-leaves-out-the-note.md). `savepoint copy` left out the note of `copy-unread`
- [TL5](bugs/bug-TL5-offsets-empty-a-reduced-table.md). BK3's fix let a file of offsets silently empty a table
- [TM1](bugs/bug-TM1-marks-reorder-an-instant.md). JB5's fix reordered a key's records of one instant after a growth
- [TM2](bugs/bug-TM2-growth-stops-running-workers.md). PB1's fix stopped running workers when a compacted broadcast table grew
- [TM3](bugs/bug-TM3-stray-row-taken-for-a-growth.md). PB1's fix took one stray row for a growth, and stopped every new worker
- [TM5](bugs/bug-TM5-input-refetched-while-a-table-is-away.md). JB6's fix read the input every 20 ms while a broadcast table was away
- [TN1](bugs/bug-TN1-avro-items-with-defaults.md). Avro items that lacked a defaulted field were dead letters
- [TN2](bugs/bug-TN2-serde-in-a-grpc-package.md). Garbage stopped a serde whose package was named grpc
- [TN3](bugs/bug-TN3-outage-moves-output-keys.md). Three 503s moved an output's keys
- [TN4](bugs/bug-TN4-five-byte-negatives.md). A negative int32 in five bytes was a dead letter
- [TN5](bugs/bug-TN5-doubt-as-dead-letter.md). A JSON record in doubt was a dead letter
- [TN6](bugs/bug-TN6-protobuf-renumberings.md). Protobuf in a registry gave wrong values in three more ways
- [TN7](bugs/bug-TN7-dropped-key-fields.md). A key whose unknown fields were dropped had two states
- [TN8](bugs/bug-TN8-refused-import.md). A gateway's 404 for an unused import stopped the job
- [TN9](bugs/bug-TN9-references-with-one-label.md). Two Avro references with one label stopped the job
- [TN10](bugs/bug-TN10-json-classes-exhaust-the-heap.md). One JSON record of large objects ended a worker and its spare
- [TP1](bugs/bug-TP1-resume-takes-the-watermark-back.md). `--start TOPIC=resume` took the source's watermark back
- [TP2](bugs/bug-TP2-timers-left-in-a-join.md). A `joinAsOf` that became a `join` of the same name stopped the windows behind it
- [TP3](bugs/bug-TP3-join-beside-a-self-join.md). A join could not be dropped under load if its stream also fed another join's table
- [TU1](bugs/bug-TU1-equal-records-apart.md). `savepoint translate` could take a resent record for its first copy
- [TU3](bugs/bug-TU3-import-advised-for-held-records.md). PB10's refusal advised a stop and an import that could not work
- [BT1](bugs/bug-BT1-broadcast-row-outlives-its-tombstone.md). A broadcast row comes back when Kafka removes a tombstone that had other bytes
- [BT2](bugs/bug-BT2-broadcast-topic-created-again.md). Events can meet a broadcast table whose topic has been created again and is not yet filled
- [CH6](bugs/bug-CH6-explicit-start-reads-again.md). A stage that replaced another repeated its results if no kept stage followed
- [CK1](bugs/bug-CK1-expiry-goes-by-the-clock.md). `--keep-savepoints` deleted newer savepoints after the clock went back
- [CK2](bugs/bug-CK2-clock-ahead-undoes-a-rescale.md). A schedule undid a confirmed rescale after the clock was briefly ahead
- [CK3](bugs/bug-CK3-no-dial-after-the-clock-goes-back.md). A node did not dial Kafka again after its clock was set back
- [CT1](bugs/bug-CT1-reset-splits-a-transaction.md). `reset-input --to latest` dropped the first half of a transaction
- [CT2](bugs/bug-CT2-rejected-login-taken-for-a-lost-topic.md). A rejected Kafka login counted as "the topic is gone"
- [CT3](bugs/bug-CT3-deletion-takes-the-note-of-a-copy.md). Deleting a savepoint deleted the notes of its `copy-unread`
- [CT4](bugs/bug-CT4-damaged-copy-and-lost-stop.md). A damaged copy of the control log, or a lost note of a stop, was never mended
- [CT5](bugs/bug-CT5-queue-of-moves-refuses-a-drain.md). The limit on waiting moves also refused `drain`
- [CT6](bugs/bug-CT6-offline-journal-keeps-workers-out.md). One offline partition of the journal kept a worker from joining
- [CT7](bugs/bug-CT7-certs-directory-is-open.md). `certs` made its directory with mode 0755
- [EA1](bugs/bug-EA1-checks-eased-after-failures.md). Some checks had been eased after they failed
- [FL4](bugs/bug-FL4-each-failover-reads-the-outputs-again.md). Each failover after an election reads the outputs' last minutes again
- [GL1](bugs/bug-GL1-rows-of-a-replaced-operator.md). A kept join kept the rows of an operator that was replaced
- [GL2](bugs/bug-GL2-dropped-timers-in-a-later-join.md). Timers that one change dropped stopped the windows behind a join that the next one added
- [KN4](bugs/bug-KN4-broadcast-has-only-latest-rows.md). After a pause, a broadcast table prices events by a later change
- [KN9](bugs/bug-KN9-missed-growth.md). A new job could miss that its table had grown
- [KN25](bugs/bug-KN25-brokers-cpu-with-shifted-clocks.md). Brokers seemed to use much processor time because clocks were shifted
- [PB4](bugs/bug-PB4-swapped-sides-of-one-topic.md). An upgrade could swap a join's sides if both came from one topic
- [TU4](bugs/bug-TU4-skip-waits-at-level-one.md). At feature level 1, a skip of an operator's timer blocked even mended code
- [TV1](bugs/bug-TV1-time-behind-an-open-transaction.md). `--start TIME` counted older events if a transaction was open
- [UP1](bugs/bug-UP1-closed-enum-constant.md). A constant that a proto2 enum lacked was read as the enum's first
- [UP2](bugs/bug-UP2-protobuf-gaps.md). Protobuf in a registry gave wrong values in three more ways
- [CL14](bugs/bug-CL14-key-id-registered-by-others.md). An output's keys moved if somebody else registered their new schema
- [GL3](bugs/bug-GL3-export-drops-verdicts.md). An export dropped schema verdicts and records that give no time
- [GL4](bugs/bug-GL4-getters-in-an-outputs-key.md). Two workers could write one key of an output with different bytes
- [GL5](bugs/bug-GL5-rewound-export.md). A join that started from a rewound export did not load its table first
- [GL6](bugs/bug-GL6-advice-to-abandon-moved-state.md). A refusal advised giving up state that `OneSchemaKeys` would have kept
- [GL7](bugs/bug-GL7-list-read-as-its-last-element.md). Bare Protobuf read a sender's list as its last element
- [LD3](bugs/bug-LD3-serial-requests-in-time-order.md). Behind `inTimeOrder()`, a service's requests went one at a time
- [PB9](bugs/bug-PB9-interrupted-graph-change.md). After an interrupted change of the graph, `upgrade` said that nothing was changed
- [PC5](bugs/bug-PC5-lost-tail-in-mid-move.md). A journal that lost its tail in mid-move crashed every worker
- [PD1](bugs/bug-PD1-import-refuses-null.md). The export of a `joinAsOf` that allows lateness could not be imported
- [TU2](bugs/bug-TU2-import-for-an-erasure-loses-watermarks.md). The way to add `erasedBy` to a function with timers did not keep each partition's watermark
- [TV2](bugs/bug-TV2-backlog-that-never-ends.md). After an outage of the store, a worker that outran its uploads never got help
- [TV3](bugs/bug-TV3-leap-asked-after-a-growth.md). After a growth, a range asked about a leap that another had gone by
- [TV4](bugs/bug-TV4-sparse-backlog-read-many-times.md). A sound backlog of large, sparse records was read five times over
- [TW1](bugs/bug-TW1-late-records-behind-a-join-as-of.md). `joinAsOf` passed late records on in an order that depended on timing
- [TW2](bugs/bug-TW2-correction-before-its-closing-result.md). A window's correction overtook its closing result
- [UP3](bugs/bug-UP3-mistaken-skip-ends-the-leader.md). `skip-record --dead-letter` for a stage with no dead letters ended the leader
- [UP5](bugs/bug-UP5-group-stands-still-after-a-rejected-login.md). After a rejected login, the consumer group stood still for five minutes
- [KN26](bugs/bug-KN26-turns-put-off-the-switch.md). Ownership did not switch at once
- [MV6](bugs/bug-MV6-full-cache-waits-for-a-paced-copy.md). A new owner with a full cache waited for the paced copy
- [PD2](bugs/bug-PD2-broker-restart-stops-a-join.md). An orderly restart of a broker stops a `join` until an operator answers
- [BV1](bugs/bug-BV1-listing-a-busy-broadcast-table.md). A job that lists a busy broadcast table falls behind for good
- [BV2](bugs/bug-BV2-an-overdue-timer-stops-lookups.md). A timer in processing time stops broadcast lookups after an outage
- [BV3](bugs/bug-BV3-a-window-sees-an-old-table.md). A window that closes long after a pause sees an old broadcast table
- [BV4](bugs/bug-BV4-replaced-rows-keep-decoded-values.md). Replaced rows of a broadcast table keep their decoded values and exhaust the heap
- [BV5](bugs/bug-BV5-refilled-table-that-keeps-growing.md). A broadcast table that was created again is never shown if it keeps gaining keys
- [BV6](bugs/bug-BV6-a-wrong-clock-in-a-backlog.md). With a steadily wrong clock, a backlog misses broadcast changes
- [BV7](bugs/bug-BV7-no-history-after-several-passes.md). After a broadcast table is loaded in several passes, any restart stops the job
- [BV8](bugs/bug-BV8-a-lookup-behind-a-key-by-stops.md). A broadcast lookup behind a `keyBy` stops after an outage
- [CV1](bugs/bug-CV1-second-step-back.md). A second step back of the clock undid a confirmed rescale
- [KV1](bugs/bug-KV1-two-key-types-one-id.md). Two key types of one output got the same schema id
- [KV2](bugs/bug-KV2-equal-protobuf-defaults.md). A proto2 input waited although its defaults were equal
- [KV3](bugs/bug-KV3-import-crashes-with-bootstrap.md). An import with two starts and `--bootstrap` crashed
- [KV4](bugs/bug-KV4-imported-join-has-no-rows.md). An import took a new join on a table that had been read
- [KV5](bugs/bug-KV5-imported-stream-skips-a-load.md). An imported stream did not wait for a new table
- [KV7](bugs/bug-KV7-outputs-share-a-key-codec.md). Outputs that shared a key codec stalled the job, or moved its keys
- [TW3](bugs/bug-TW3-lookups-before-the-first-worker.md). Events from before a job's first worker see later broadcast rows
- [TW5](bugs/bug-TW5-deposed-leader-takes-another-range.md). A deposed leader crashed on its successor's checkpoints
- [WV1](bugs/bug-WV1-early-requests-and-broadcast-tables.md). With a broadcast table, timers that asked early repeated their requests
- [WV2](bugs/bug-WV2-correction-from-a-chained-window.md). A correction overtook its closing result if its window was chained to a `reduce`
- [WV3](bugs/bug-WV3-held-correction-past-its-lateness.md). A held correction got a turn beyond its allowed lateness
- [BX1](bugs/bug-BX1-failover-reads-an-old-burst.md). During a stall, a failover read tens of megabytes of journal that were long out of date
- [BX2](bugs/bug-BX2-copy-rate-spent-on-nothing.md). After many overtaking orders, a move spent its copy rate on requests that could bring nothing
- [BX3](bugs/bug-BX3-progress-checker-misjudges.md). The simulator's progress check objected to two right runs, and took falling bytes for progress
- [CV2](bugs/bug-CV2-no-going-back-after-a-quiet-move.md). A range that has just moved while it was quiet cannot go back
- [CX1](bugs/bug-CX1-one-broker-hides-a-grown-output.md). One broker that was behind could hide an output's growth
- [CX2](bugs/bug-CX2-late-exception-in-an-assessment.md). An exception in a remedy's assessment ended the leader if it came after Kafka had answered
- [CX3](bugs/bug-CX3-gone-guest-holds-the-feature-level.md). After a change of the graph, a local cluster waited for a controller that had gone
- [CX4](bugs/bug-CX4-drain-into-a-stopping-worker.md). A drain gave ranges to a worker that had had SIGTERM
- [CX5](bugs/bug-CX5-recovered-fallback-without-its-runs.md). After a recovery of the control log, a range could go back to a snapshot that had been collected
- [GX1](bugs/bug-GX1-restore-drops-pending-tombstones.md). A restore onto more partitions forgot a load's pending tombstones
- [GX2](bugs/bug-GX2-savepoint-forgets-a-skip.md). A savepoint forgot a confirmed skip
- [GX3](bugs/bug-GX3-same-fields-asked-of-different-stages.md). An upgrade was asked about a join whose sides are different stages
- [GX4](bugs/bug-GX4-answer-without-last-modified.md). An answer without `Last-Modified` made the store look exchanged
- [JX1](bugs/bug-JX1-a-gap-among-later-changes.md). Compaction among later changes stopped a broadcast lookup
- [JX2](bugs/bug-JX2-compaction-overtakes-a-paused-worker.md). A paused worker took its last broadcast row for the predecessor of the next
- [JX3](bugs/bug-JX3-a-new-owner-forgets-a-confirmed-end.md). After a failover, a `join` believed a timestamp that the last owner knew to be too early
- [JX4](bugs/bug-JX4-a-small-steady-error-of-a-clock.md). A backlog ignored a small error of a clock that calm had shown
- [KV6](bugs/bug-KV6-start-time-ignored.md). A start time was ignored although nothing would repeat
- [OX1](bugs/bug-OX1-new-join-gets-an-empty-table.md). A new join got an empty table if a kept stage followed it
- [OX2](bugs/bug-OX2-added-table-moves-a-load.md). An added table gave a kept join's backlog rows from its future
- [OX3](bugs/bug-OX3-import-gives-a-join-another-table.md). An import let a kept join go on with another table's rows
- [OX4](bugs/bug-OX4-copy-leaves-out-an-unfinished-note.md). `savepoint copy` left out the note of an unfinished `copy-unread`
- [OX5](bugs/bug-OX5-zero-that-an-edition-leaves-out.md). A zero that a Protobuf edition leaves out was read as the job's default
- [OX6](bugs/bug-OX6-bare-oneof.md). Bare Protobuf dropped one of two fields that the job has in a `oneof`
- [OX7](bugs/bug-OX7-second-reader-repeats-a-history.md). A second reader sent a kept stage its topic's whole history again
- [OX8](bugs/bug-OX8-kept-stage-gains-a-join.md). A new join in a kept stage began with an empty table
- [RC3](bugs/bug-RC3-slow-backlog-of-large-records.md). A backlog of large records in one partition took over three minutes
- [TX1](bugs/bug-TX1-a-lookup-behind-a-join-forgets-a-slow-clock.md). A broadcast lookup behind a `join` forgot a slow clock
- [TX2](bugs/bug-TX2-an-election-excuses-a-slow-clock.md). After an election, a broadcast lookup forgot a slow clock
- [TX3](bugs/bug-TX3-an-old-gap-stops-a-restart.md). Once a broadcast table had been compacted, a short restart stopped the job
- [TX4](bugs/bug-TX4-two-writers-and-a-stalled-broker.md). A stalled broker stopped a broadcast lookup if the table had two writers
- [TX5](bugs/bug-TX5-rows-that-are-sent-again.md). Sending a broadcast table's rows again stopped a job
- [TX6](bugs/bug-TX6-a-slow-sender-of-transactions.md). A slow clock was never learnt from a sender of transactions
- [WV4](bugs/bug-WV4-quadratic-join-after-a-growth.md). After a growth, `joinAsOf` took quadratic time for a key with many late records
- [CX6](bugs/bug-CX6-rebalance-onto-a-stopping-worker.md). `rebalance` and `split` planned over workers that had had SIGTERM
- [GX5](bugs/bug-GX5-second-reader-repeats-an-output.md). A second reader could append its topic's whole history to an output again
- [GX6](bugs/bug-GX6-group-start-leaves-a-table-short.md). A start at a group's offsets could leave a new join's table short
- [LX1](bugs/bug-LX1-delimited-messages.md). Nothing was checked inside a Protobuf message that is written as a group
- [OX9](bugs/bug-OX9-join-keeps-a-bypassed-operators-rows.md). A kept join went on with the rows of an operator that no longer fed it
- [OY1](bugs/bug-OY1-import-gains-a-join.md). An import let a kept stage gain a join with an empty table
- [PE1](bugs/bug-PE1-status-from-a-replaced-leader.md). A leader that was paused and replaced answered with an old plan
- [TX7](bugs/bug-TX7-an-older-id-stands-in.md). A broadcast row with an older schema id stood in for a compacted one
- [TY1](bugs/bug-TY1-part-of-an-error-taken-for-the-whole.md). In a short backlog, a part of a clock's error was taken for the whole

**Open** bugs are listed in [the known issues](../README.md#known-issues).
