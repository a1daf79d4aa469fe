# Every change from 0.1 to `f82a90be`

Newest first. Where two entries disagree, the higher one held. [The changelog](../../CHANGELOG.md) says what a user must do.

- **A JSON input that lacks a private primitive which its class never assigns is a bad record**, even if the class has a setter or a creator. It was read as 0.
- Fixed: an export could not be imported if one stage had abandoned a state whose name another stage still keeps.
- Fixed: a new `joinAsOf` with an `asTable()` also blocks at gaps in its backlog, and `Stage` has one more component. A late row is mapped once for all joins. **A second `onLate` now adds to the first**, so a join no longer replaces yours.
- `JsonCodec` also refuses state whose comparator or priority queue would be lost behind an interface, and a number for an enum whose codes are text.
- **The first upgrade of a job with a time to live that ran on an earlier build may need `--same-fields STATE.ttl`**, since its clock was not recorded.
- Fixed: an `--abandon-state` that was given for one stage let a later upgrade drop another stage's state or field of that name. **That now needs `--abandon-state STAGE:NAME` too.**
- **A JSON key with two or more getters that have no field is refused** without `@JsonPropertyOrder`. Their order differed between processes.
- **A number for an enum in a JSON input is a bad record.** It was taken for the constant's ordinal.
- Fixed: `JsonCodec` stored a sorted collection without its comparator, a `LinkedHashMap` out of order and a raw map's keys as strings. `AvroCodec` merged map keys, rounded whole numbers and cut a `fixed`. **Such calls now fail.**
- Fixed: an import accepted code whose time to live has another clock than the export's.
- Fixed: compaction during a new job's first load of a table gave wrong joins. **A new `joinAsOf` now blocks on a table that already has gaps**, unless its source says `acceptingCompaction()`.
- Fixed: a job from a savepoint took up an output's new partitions unasked, so a key's results could be read out of order. **It now waits for `resume-output --adopt-partitions`.** Savepoints gain a field, which an earlier build skips.
- Fixed: a table that was made with `asTable()` lost a late change for good. **New refusal:** `joinAsOf` with such a table, if its time is a field and its rows have been mapped, needs `asTable(row -> itsTime)`.
- Fixed: a new job that was blocked on a partition's first record later skipped whatever retention deleted.
- Fixed: `removeFirst` and `removeLast` on a list that expires in event time also removed elements that an event with an earlier time should still have seen.
- Fixed: after two joins in a row, a third could run before its table. **A timer whose tag begins with U+0001 or U+0002 makes a bad record**, where it was dropped in silence.
- Fixed: a short pause of a worker made its open requests time out, and a job's fallback was committed. **A call whose request fails across a pause is now run again**, so its requests are repeated.
- Fixed: before a stage's first watermark, state with a time to live in event time that a processing-time timer wrote expired at once. Such a call's `timestampMillis()` is now the timer's own time.
- Fixed: with a `CopyingCodec` and a full cache, an upsert output could end on a key's older value after a call had waited.
- **New refusal:** `copy-unread --key-order partitions`, if the input has grown more than once and a key may have come back to a partition. It put that key's events out of order. Give `--key-order timestamps`.
- Fixed: a job from a savepoint that was exported and imported adopted a grown output unasked. An export's first line now has the sizes of the `outputs`.
- Fixed: if the journal was lost while a job was stopped in the orderly way, `replace-journal` said that nothing was lost and then never ended. `--go-back` now goes on from the last snapshots.
- Fixed: reads by name and exports did not show which case of a sealed interface a record is. **Such a record now has a field `"@type"`**, which an import takes too.
- **An upgrade is refused if its Avro schema would round a stored number or lacks a stored enum symbol.** Both changed stored values in silence.
- Fixed: `AvroCodec` wrote a generic record of another schema by position, and cut numbers to fit. **Such a call now fails.** In state and between stages, half a surrogate pair is a bad record in Avro and Protobuf too.
- Fixed: `replace-journal` waited for ever for a savepoint that needed the old journal. `up` refused a running cluster after `--same-fields` or `--skip-trial`.
- **New refusal:** a start from a savepoint that stopped its job, if an output has changed since. A stop waits while an output is offline. The control log and the manifest each gain a field.
- Fixed: a `join` did not wait for its table if the stream first passed a `process` or a window.
- Fixed: a read said that a key had no state if its view threw a `BadRecordException`, as a codec may. The read now fails.
- Fixed: processing-time timers whose calls waited could see the watermark go back, or pass event-time timers that had not fired.
- Fixed: with `Partitioner.NONE`, the requests of one key to a service ran together and out of order. **They now go one at a time**, and wait after a move or a failover as in other stages.
- Fixed: if a job was short of workers, the old code could not start from the savepoint that `upgrade` took to go back to. **It is now taken before any new worker starts**, so a job with no worker needs `up` first, or `--no-savepoint`.
- **New refusal:** an upgrade or a start from a savepoint that moves a time to live between event time and processing time. It deleted live state, or kept dead state. Give the state a new name.
- Fixed: `savepoint copy-unread` could make events late that were on time. **Where it mixes partitions of a stage with event time, the copies get the header `tidewater-mixed` and move no watermark.** Make again any copy that no job has read yet.
- Fixed: on Kafka 3.9, a job's first results after a move from an earlier build could hide that an output had lost its tail. **Its first start there now waits until the journals and outputs answer.**
- Fixed: an export could not be imported once a state had been given a time to live. Its cells from before that now have `"abandoned":true`.
- Fixed: an import of `JsonCodec` state dropped a misspelt field, and an import forgot what its export's job had abandoned. **An import now refuses JSON without exactly its type's fields**, and code that could not take over the exported bytes. An export's first line has `writers` for that.
- Fixed: `JsonCodec` committed `null`, which blocked the range at the key's next event. **A call now fails if it stores null or sends it to another stage**, with any codec, or publishes it with `JsonCodec`.
- Fixed: `JsonCodec` took NaN and numbers that are too large if they came before a type's id, and a field that came again under its alias blocked a range. **An input that lacks a primitive field of a plain class is now a bad record**, as it was for a record. One with a field that Jackson cannot see in its class blocks its range.
- Fixed: `JsonCodec` published `{}` for a sealed interface, and stored values without the fields that Jackson could not see. **It now reads back whatever it writes as state or between stages, and the call fails if something is lost.** A codec of your own that wraps it for an output should call `encodeOutput`.
- Fixed: a late event or a dead letter lost its Kafka timestamp. It now has that in the header `record-timestamp`.
- Fixed: after `replace-journal --go-back`, a window in a later stage blocked on every repeated record, and each needed its own `skip-record`. `skip-record --all-late` now passes them all.
- Fixed: when a table's topic was compacted during an outage, `joinAsOf` used the wrong version of a row, and any join could keep a deleted row. **Such a table now blocks, and the streams that are joined with it wait.** Checkpoints gain a field, which an earlier build skips.
- Fixed: a worker whose write got no answer could repeat it unnoticed, if the output was emptied and moved within ten seconds. The output now blocks instead.
- Fixed: `status` missed a batch that was written twice to a wiped output, if over 4,096 requests had gone unanswered, or after `replace-journal`.
- Fixed: after a journal lost its tail, a failed worker's held-up result could be published twice. The output's leader now refuses it. **Under ACLs, give the job Write on the transactional id `tidewater-fence`.** Brokers count a failed write for each output partition in such a failover.
- Fixed: in a job with many workers and output partitions, a new leader could miss that a lost commit's result had been repeated.
- Fixed: after rescales that overtook each other, a worker's ranges could wait for ever for a released epoch's share of memory.
- Fixed: a join or `inTimeOrder` blocked if a key's small records of one timestamp together made over 8 MB. `Context.bytesSoFar` says what a call has made.
- Fixed: with over 256 hung calls, the oldest was forgotten, and ranges could differ on which events were late. A partition now waits before its next such record until the job is past some.
- Fixed: a hang that only some workers met, as a record's time was read, made ranges differ on which events were late. **The ranges that have not read that time now wait** for `retry-record` or an upgrade, and a skip needs `--force`. Upgrade all nodes before you rely on this.
- Fixed: after a hang as a record's time was read, a retry, an upgrade or a restore made ranges differ on which events were late. **Such a record now never moves the watermark.**
- Fixed: when commits began to take about ten seconds, a worker published nothing for a minute or more.
- Fixed: a wrong clock that a worker shared with its journal's broker expired state, fired timers and made events late. Workers now ask all the brokers. **With one right and one wrong broker, a new worker waits** before it uses state that expires by the time of day. Set the wrong clock.
- Fixed: a record could be published twice after two elections of which the second was unclean. `status` now also names a repeat that follows a restart of a Kafka 3.9 broker.
- **An upgrade that the old code cannot follow begins only once two workers have the new code**, unless the job has one worker or is short of workers. By hand, start two before the first drain. `upgrade` does that, and takes a savepoint first unless you give `--no-savepoint`.
- Fixed: a leader whose listings of the store were late could make a worker end its term in the middle of a move.
- Fixed: with `idleAfter` and a `commit-interval` of over a second, events behind a slow write could be late. A follower that faltered now and then kept a partition with a long timeout from ever going idle.
- **New refusal:** `savepoint delete`, while a `copy-unread` of that savepoint has not succeeded. Delete the unfinished topic, and the note that the refusal names.
- Fixed: a function that caught `Throwable` could still hide that a branch had changed a shared record.
- **On Kafka before 4.1, every failover waits for an output that is offline**, since a broker there can lose a journal's tail with no sign of an election. `accept-loss` ends the wait.
- Fixed: if Kafka lost the tail of the control log or of a journal while its writer was paused, that leader or worker could go on beside its successor.
- Fixed: on Kafka 3.9, `status` could miss that an output's only copy had lost its tail. Commits and the control log there gain a field, which an earlier build skips.
- **New refusal:** a local cluster whose directory is reached through a chain of links, one of which another user could replace. The error names the `chmod`.
- **To move to this build from an earlier one, stop all nodes and start them again.** Their connections have different versions, so a rolling restart takes down the ranges of the workers that are left behind.
- Fixed: two kills while workers read one record's time let events count that were late. **The pause that follows now stops that record's whole partition.**
- Fixed: `replace-journal` never ended while a handler of a service hung, and with `--go-back` it did not wait out a long timeout of an open request.
- **`up --bootstrap` refuses an input that does not exist.** Give `--create-input` to have it created as before.
- **A refused `upgrade` no longer leaves the new code's topics behind.**
- **A hand-written codec whose code changes under the same `format()` is refused.** Give the new layout a format of its own, or `--same-fields STATE` if stored bytes mean what they did. After an earlier release, any other jar and any start from a savepoint needs that once.
- **Undeclared state whose layout was never noted blocks its range** until you give `--same-fields STATE` or `--same-fields STAGE:undeclared`: after an import, for a new jar after an earlier release, and at each upgrade of a job with more than about 25 such states.
  A job that began on an earlier release also needs `--same-fields STATE` when it first declares a state.
- **A start from a savepoint of an earlier release needs `--same-fields STAGE` for each join**, and `--same-fields STATE` for a state that was abandoned and is declared again.
- **With `protobuf-javalite`, an upgrade compares oneofs, unsigned numbers and the numbers in maps.** A `uint32` may now be widened to an `int64`.
- `status` now names the offsets of a batch that was written twice because its output was emptied and moved while a copy was on its way. `accept-loss` clears that. The control log has new events for it, which an earlier build cannot read.
- Fixed: a held-back batch could come twice, or after `resume-output --skip`, if a worker and the journal's broker shared a wrong clock. **Nodes now read the clock of each output's broker with a write that is always refused**,
  so brokers log an `InvalidTimestampException` about once an hour for each node. Allow for that if you alert on failed writes.
- Fixed: one broker's wrong clock blocked a restarted worker of a job with a time to live. Two other brokers now vouch for the worker.
- Fixed: an output that retention had emptied asked for `resume-output` when its leader froze or was cut off with a request unanswered.
- Fixed: a job could start on an unfinished copy of unread input, if that had been made for another savepoint.
- **New refusal:** `--same-input` with `--fresh-input`, for a savepoint with no topic ids, unless some input has a new name. All inputs were read from their start. Give each new topic a new name.
- Fixed: a function that caught its own exceptions could hide that a branch had changed a shared record. `JsonCodec` could not write a set whose elements need their field's annotations.
- Fixed: a call that was run ahead of its turn could hang on state that it would never see in log order, and block a sound record. Such a call now stops at its first read, so a busy key with a cold map prefetches less.
- Fixed: a dead letter or late event now keeps its record's headers. One that has a name of the engine's, such as `offset`, gets the prefix `original-`.
- Fixed: on a busy worker, a view that is too large got 503 for ever. It now gets its 400 once its owner has loaded it in the background.
- Fixed: a range that was far behind the others of its partition believed a record from the future that they had stopped before.
- **A job that may not read the settings of an input with event time now reports a problem.** Give its Kafka user DescribeConfigs on that topic.
- Fixed: a record that the function rejected without using its context still moved the watermark, if the step was a minute or less, if the job allowed future times, or if its output was far too large.
  **In a stage with event time and dead letters, every range now runs the function, up to its first use of state, on each record that moves the watermark.** Keep side effects in services. A dead letter that did move it says so at the end of its reason.
- Fixed: a key's requests to services could overlap if one was open for over a minute, or while commits were slow. **A move now waits for open requests however long they take**, and `status` says so after a minute.
  **After a failover, requests wait for the longest timeout that the old owner used, up to an hour.** Keep timeouts short.
- Fixed: failovers that waited for an offline output asked for it once for each worker, several times a second.
- Fixed: a paused worker could miss its fence, and go on beside its successor, if the journal had lost its last commit meanwhile.
- Fixed: a worker that was cut off from its input's broker kept its ranges. It is now replaced, and given no ranges until it reaches that broker again.
- Fixed: a failover waited for as long as the leading controller was cut off from one broker. A standby that reaches that broker now takes over.
- Fixed: a range could wait for as long as another range of its partition kept reading very large batches.
- Fixed: a range that wrote far more than `cache-bytes` waited for each upload. It now frees its cache through the local disk.
- Fixed: with `idleAfter`, events that waited in their sender's connection behind slow writes could be late. An idle watermark now lags by ten times the longest recent wait for a follower.
- Fixed: on Kafka 3.9, an input whose only copy lost its tail had new records skipped. The partition now blocks, as on 4.4. Checkpoints there gain a field, which an earlier build skips.
  **New refusal:** on 3.9, a `tidewater broker` among several voters needs `--trust-empty-disk` to start on an empty disk.
- Fixed: snapshots that went to an exact replica of the store were lost with their worker's disk. The range is now rebuilt from the journal, which, like replaced files, is kept for one `collection-interval` longer.
- Fixed: a worker could overwrite its good part of a file with a damaged copy from the store. Deleted entries of large maps and lists could stay in the store for more than a day.
- Fixed: if a journal lost its last commit while a paused worker held that commit's results, they could be published twice in silence. **If a journal passes two leader epochs and its worker is then neither heard nor seen to have stopped,
  the failover now waits for up to five minutes.** `status` says so, and `accept-loss` ends the wait.
- Fixed: after `replace-journal`, an output could lose results from before that command without `status` saying so.
- Fixed: a flood of TLS handshakes on `--listen` took time from heartbeats. Handshakes now have a thread of their own.
- **New refusal:** a local cluster's directory must not lie under one that another user owns or may write to, unless that is sticky like `/tmp`. A group's right to write now counts too.
  Use the `chmod` that the error names, or another `--dir`. Only its owner can read `cluster.json`.
- Fixed: several `tidewater broker`s stopped serving while their disks were slow. **They now also talk to each other over UDP, on the number of their `--port`**, so open that in a firewall between them.
  Without it they work as before.
- Fixed: a worker that crashed could leave the probe of its disk behind, and the store could keep old copies of the control state. A first call to a distant broker could fail once with "no leader".
- Fixed: state outlived its time to live on a worker whose clock had been wrong from its start. **Calls that use a time to live in processing time now block, and reads of it are declined,
  while a worker's clock has been a second or more from the brokers' ever since it joined.** Set the clock, and the job goes on.
- Fixed: after an upgrade changed a time to live in event time, a key that was written again could keep its old end. Cells now keep their lifetime, in the same number of bytes.
  An earlier build reads them, but may leave an expired map entry undeleted.
- **A job reads its whole savepoint before it starts from it**, and a damaged one is refused. That takes time, so give `--skip-savepoint-check` to start at once from a very large one.
- `savepoint finish-import` refuses shards that were given different files of offsets, with which a job skipped events or counted them twice.
- Fixed: one failed write made a restarted worker drop its old files; a savepoint whose deletion had been refused was reported as gone; `savepoint delete --force` of a misspelt id said "Deleted".
- **New refusal:** a running job of an earlier release takes a changed jar with a join only with `--same-fields STAGE`, which says that its sides are not swapped, and none that declares an abandoned state again. The earlier jar itself needs nothing.
- Fixed: very large batches that were packed with zstd at level 21 or 22 could take over 500 MB outside a worker's heap. They are now unpacked one at a time.
- Fixed: a job whose controller was stopped right after its workers' SIGTERM could have its last results in doubt after a long stop. The last workers now publish those before they are fenced.
- Fixed: a `tidewater broker` that had been paused or cut off could make Kafka's Java producer write events twice, and its consumer read results again.
  **One of several brokers now [serves nobody while it is out of touch with the quorum](../../docs/brokers.md#a-broker-that-was-paused-or-cut-off)**, so nothing can be read while most voters are down.
  Such a broker refuses to start unless `metadata.max.idle.interval.ms`, now 200, is above 0 and at most a quarter of `broker.session.timeout.ms` less `broker.heartbeat.interval.ms`.
  On your own Kafka, give Java producers and consumers `metadata.recovery.strategy=none`.
- Fixed: removing an authority from `ca.crt` now closes the connections of those who have its certificates, so a stolen key is shut out with no restart.
- **With `--insecure`, a node's API answers only to addresses and to the names in `--http` and `--advertise`**, since a web page could point its own name at it. List any other name with `--http-name`, such as the one that Prometheus scrapes. `/v1/health` and `/v1/ready` answer under any name.
- Fixed: the Kafka of `up --secrets` admitted any certificate of the authority, and ignored renewals. A node whose clock is outside its certificate's dates now waits. A read of a job with no view gets a 400, not a 503.
- Fixed: a leading controller that could not reach its workers fenced them all. It now leaves them at work, and a standby that can reach them takes over. So does one that reaches any worker while the leader hears none.
- Fixed: a worker that could not reach Kafka or the store was given ranges while sound ones were idle. A worker whose store or disk fails for 30 s is now replaced. `status` lists a spare only after its first commit.
- Fixed: workers with a longer `failure-timeout` than the controller's were fenced over and over. The longer one now counts, once workers and controllers have this build.
- Fixed: a worker could stay active with no ranges after a leader died in a failover; a jump of the leader's clock turned the schedule off; the load policy saw no load after `reset-input`;
  and the leader's memory grew while the control log took no writes.
- `status` reports a problem when active workers have run different code or parameters for ten minutes with no plan.
- Fixed: a worker that `rescale` or `up` added to a local cluster could get other parameters than the rest. The launcher now uses `C.UTF-8` unless the locale has UTF-8, and an argument that is not UTF-8 is refused.
  **A local cluster's processes no longer inherit variables that stand for options**, except `TIDEWATER_WARM_UP` and `TIDEWATER_DRAIN_TIMEOUT`. Give controllers theirs with `--controller-option`.
- **New directories of clusters, workers, brokers and stores have mode 0700.** To share a store among users, make its directory first. A cluster's directory is refused if another user owns it or anybody may write to it.
- Fixed: a token stayed valid after it was replaced, if either token file could not be used. **A token file that is missing or unreadable now gives its right to nobody.**
- Fixed: `get` took any 404 for a key with no state; a command gave up at a node that was starting; `/v1/ready` answered 401 during a start, and could hold up `/v1/health`; reads failed with a long `commit-interval`.
- **New refusals:** `up` with another `--unflushed` while the cluster's Kafka runs, and a `transfer-chunk-bytes` or `block-bytes` over 4MiB.
- Fixed: a lost control log cost all state since the last savepoint. The controller now keeps a copy in the store, as `INSTANCE.control.*`, and `--recover-job INSTANCE` goes on from that and the journal.
- Fixed: a journal that was lost together with a worker cost all state since the last savepoint. `replace-journal --go-back` now goes on from that worker's last snapshots, and repeats the results since.
- Fixed: a controller that woke from a freeze could trim a journal that had been replaced meanwhile.
- Fixed: a replay, a mirror or another job could have its records taken as the job's own, between stages, in the journal or in the control log. **A job with several stages that an earlier build created is protected
  between its stages only once it has been started from a savepoint.**
- Fixed: `replace-journal` never ended if a worker's clock had been stepped.
- Fixed: an output that lost acknowledged results went unnoticed, and a dead worker's journal that lost its last commits had their results published twice. `status` now names either loss until you run the new
  `tidewater accept-loss`, and a failover that would repeat results waits for that. **After an election of its journal, a failover also waits for any output that is offline**, unless you run that command.
  Commits and the control log have new fields, so do not go back to an earlier build without a savepoint.
- Fixed: with `idleAfter`, a partition whose followers had stalled passed for idle, and the events that were waiting there came late. No partition of a topic now goes idle while one of them has such records.
- **Changed format:** `JsonCodec` now sorts sets, so that equal keys have equal bytes. If a job has stored keys with a `Set` in them, add `.withUnsortedSets()` to their codec; the upgrade is refused until then.
  Declare a `LinkedHashSet` where the order matters. Outputs are sorted too, with no refusal, so add `.withUnsortedSets()` for an output's keys that must keep their bytes.
- **New refusal:** a quoted `"NaN"` or `"Infinity"` for a number in a JSON input is a bad record. To take them, enable `ALLOW_NON_NUMERIC_NUMBERS` on `JsonCodec.mapper()`.
- **New refusal:** a call fails if one branch of a flow changes a record that another has yet to get. That blocks its range, even with `onFailure(DEAD_LETTER)`. Have that branch make a new object.
- **New refusal:** a new job with event time does not start on an input that takes records stamped in the future, since one of them in a backlog made sound events late. Set `message.timestamp.after.max.ms=120000`
  or `message.timestamp.type=LogAppendTime` on the topic, or use `allowingFutureTimes()`. Inputs that Tidewater creates get that limit. Existing jobs and restores go on, but **`status` and `/v1/health` report a problem until you set it for them too.**
- Fixed: a record of today that the job's function rejected made the rest of a backfill late. Every range now runs the function on a record that would move the watermark (in a stage with no dead letters, by over a minute),
  up to its first use of state, timers or a service, so whatever the function does outside its context before then is repeated for those records.
- Fixed: `join` did not wait for its table, so a backlog was joined with nothing. In a new job, the stream now waits until the table has been read to its end.
- Fixed: a worker with hundreds of partitions in each of two stages did little but send marks, and could write a commit that no controller could read. Large rounds of marks are now paced, so later stages' watermarks follow more slowly there.
- Fixed: a timer that was counted from `nowMillis()` fired early if a clock had been behind ever since its worker joined. It now waits until both clocks allow it. If they are over an hour apart,
  a call that sets a timer over an hour ahead blocks its range until the clock is set. Such a timer's cell has a value, which an older build ignores.
- Fixed: a worker with values of several megabytes in several ranges could run out of memory, since idle ranges and calls kept copies of them.
- An upgrade is also refused if it turns a repeated Protobuf message into a map, which would drop repeats.
- **New block:** when an output gains partitions, workers that write results to it now wait, since keys were going to the wrong partitions. Let its consumers catch up, and run `tidewater resume-output --topic TOPIC --adopt-partitions`.
  **A job whose output has already grown stops within seconds of being upgraded, until you run that command.**
- `tidewater down` now has the workers' last results published before it stops the controllers, which takes a few seconds. A worker that gets SIGTERM and finds no controller also publishes them. A long stop then cannot leave them in doubt.
- Fixed: a worker that started while a partition of any output was offline processed nothing. It now waits only once it has a record for that partition.
- `status` names all the outputs that need a setting at once, and no longer advises a rescale meanwhile.
- **New refusal:** workers process nothing unless they know the brokers' `producer.id.expiration.ms`, since a short one let results be written twice. **Before you upgrade, give the job's Kafka user
  DescribeConfigs on the cluster, or copy that setting into every node's `--kafka-config`**, as `deploy/kafka/client.properties` does. A Kafka without ACLs needs neither.
- Fixed: a record that `resume-output --skip` had given up could still arrive, out of order. Behind a dead worker a skip now waits twice the topic's `message.timestamp.before.max.ms`, so usually ten minutes instead of 30 s.
- Fixed: a batch that a cut or a freeze held back could be written again to an output that had been re-created (on Kafka 4.1 and later), or if the journal's broker had a clock that was a day ahead.
- Fixed: a job was called healthy for up to 91 s while a broker did not answer writes to an output. `status` now names the partition after 15 s.
- Fixed: after a stop of over a day an output could block although its broker remembered the producer, and `resume-output` then left the job stuck.
- Fixed: an output that retention had emptied blocked if a record was due while its broker was down.
- **New refusals:** `savepoint copy-unread` needs `--skip-lost-input` if compaction has removed unread records. That option no longer lets a job start on an unfinished copy.
  `savepoint import` refuses an export's cells without its first and last lines; to import some on purpose, keep those lines and correct the count.
- Fixed: a range that was joined from those of many workers could exhaust the heap; an S3 store that was always slow was never heard; and a controller that died while it repartitioned a savepoint left files for ever.
  The control log of a job that starts on another number of partitions cannot be read by an older controller.
- Fixed: deleted state kept its space. A range's files are now rewritten when a third of their cells are deletions, or when they have held one for a day.
- Fixed: damage in the store went unseen, and a restart could destroy the last good copy. Workers now read their files there at up to 0.5 MiB/s, or 4 MiB/s after a move, and upload a damaged one again.
  The leader reads savepoints at up to 1 MiB/s, and a damaged one is listed as unreadable. A restarted worker keeps its old files for longer.
- `status` names a savepoint that has gone from the store without `savepoint delete`. Use this build's command line to delete one, or run `savepoint delete ID --force` afterwards.
- **New refusal:** `savepoint import --id` refuses an id that has been deleted, since a late request of that deletion could destroy the import. Give it a new id.
- Fixed: nothing was collected while a savepoint waited for its cut, so the store and the journal grew. And a slow worker with new code might never finish its trial on a busy job.
- Fixed: a reader could end a node by naming a key that a job's own key codec took for a huge length. **Such a codec now sees only keys that have state**, so a view is not called for any other, which is answered as
  having none. Keys and bounds for such a codec are looked up exactly as they are given. Keys in Tidewater's own codecs are read as before.
- Fixed: a record that exhausts the heap, or otherwise ends the process, killed every worker, and nothing named it. Once two restarted workers have died in it, `status` names it. Its range is blocked if they ran out of memory, and otherwise paused for a time.
  Restart workers with the same `--dir`, where they keep a file `last-call`.
- Fixed: a view that hangs ended a worker with each read of its key. That key's reads are now declined until an upgrade or `retry-record`, and all views of a stage are once three keys have hung.
- Fixed: after a move or a fence, a key's old request to a service could end after its later ones. **A range with open requests now moves only when they have ended, and after a failover its
  requests wait for the service's timeout plus `failure-timeout`.** Give services a short timeout. Jobs without services are not affected.
- Fixed: an upgrade could misread or erase state that is not in `keeping(...)`. Each range now notes its layout, and blocks before code that does not suit it reads any. Checkpoints and commits have one more field.
- **New refusal:** a job of an earlier release that is rebuilt with this `tidewater-codecs` needs `--same-fields STATE` once for each state or internal topic in JSON, Protobuf or Avro, since there is nothing to compare its fields with.
  The fields of `protobuf-javalite` messages are now compared too.
  Give it only if the types are unchanged. The earlier jar itself needs nothing.
- **New refusal:** the trial refuses a codec that describes no fields and lists no older format, if it does not write again all that it reads from a stored cell. `--skip-trial STATE` accepts the loss.
- Fixed: a fresh copy of the store passed for it when it was mounted under a running worker, which could lose state, or when a controller was started on it. Moving a store with all nodes stopped works as before.
- Fixed: a partition that waited before a record from the future believed that record after a move or a restart, and the events behind it were late. The wait now lasts until
  `skip-record --force` or `allowingFutureTimes()`. Checkpoints, the journal and exports have one more field, which an older build skips.
- Fixed: `finish-import` joined shards that had been given different files, if those named the same keys. All shards of one import must be run by the same build.
- **New refusal:** several `tidewater broker`s with TLS, SASL or an authorizer need `--peer-secret FILE`, the same on each. Without it a stranger could copy their logs while one was down.
- Fixed: `tidewater broker` could erase acknowledged records if a log was deleted after a clean stop, and its leader then crashed.
- Fixed: `JsonCodec` and the metering job rejected sound records when many names in them, or in earlier records, hashed alike. A value that is nested too deeply to write is now a bad record, and no longer blocks its range.
- Fixed: a service whose handler read a `ByteBuffer` request, or otherwise changed it, was asked a second time with what was left.
- Fixed: the timers of a removed operator still fired if a state or another operator had its name.
- Fixed: four partitions with very large batches could keep a fifth waiting for ever.
- Fixed: `tidewater broker` could still erase acknowledged records after one log was deleted by hand or torn by a power cut, with two old disks among five voters, or with a `--give-up` that was left in a script.
  After a reboot of all its machines, a cluster of five now waits for all five.
- Fixed: events that compaction removed from an input before they were read were passed in silence. The range is now blocked, except in a table or among the records from before the job was created.
  **A stage that reads a compacted topic on purpose, other than with `table`, must say `acceptingCompaction()`**, or it is blocked when it next falls behind the cleaner. `Stage` has one more component.
- Fixed: a watermark could pass the first records of a new partition of an input with one replica or `min.insync.replicas=1`. A stage with event time on such an input now waits for every live broker.
- A record that a client with no producer id, or a transaction, writes to a topic between stages now blocks its reader instead of being counted. `reset-input` takes the job past it.
- Fixed: on Kafka before 4.1, a fenced worker that slept through `replace-journal` could repeat results. On those brokers each commit now takes one more round trip.
- Fixed: a compacted output could repeat batches if `producer.id.expiration.ms` was under a day.
- Fixed: the timers of an operator or a time to live that an upgrade had removed were given to the job's own `onTimer`.
- **New refusal:** a state that was given up with `--abandon-state` cannot be declared again, since its old values came back. Give the state, or its operator, a new name.
- Fixed: `JsonCodec`, `AvroCodec` and `ProtobufCodec` wrote values that they could not read, which then blocked their key. Such a value now makes its event a bad record, in outputs too.
- **Changed format:** `AvroCodec` now sorts maps, so that equal keys have equal bytes. If a job has stored keys with an Avro map in them, add `.withUnsortedMaps()` to their codec; the upgrade is
  refused otherwise. Do the same for such keys of an output, if they must stay as they were. Values need nothing.
- Fixed: a function that was run again could be given an answer that it had changed, or that of another service of the same name. A `Service` whose handler is made anew in each call now fails
  when the call is run again, as in the test kit; keep it in a field.
- `--skip-trial` lets new code past stored cells that no code can read, and past keys that do not decode to the form they were written from, such as a sorted set in JSON. A job with such keys needs it for each upgrade, and to start from a savepoint with other jars.
- An upgrade is also refused if it renumbers a Protobuf enum, puts two stored fields into one `oneof`, or changes a list to a set or back in JSON.
- A controller's `/v1/ready` now answers 503 until it has read the control log.
- An event with a key of over 1 MiB is now a bad record if its result fits no topic, or its call writes over 8 MB. It used to block its range until `skip-record`.
- Fixed: a worker could run out of memory when several ranges called `entries()` on large maps at once, or when values were a little over 1 MiB. Such calls now take turns,
  and such values count as the 2 MiB of heap that they take, so the cache holds fewer of them.
- Fixed: if a worker died just after it had skipped a timer, the skip stayed in force, and dropped the next timer with that key, time and tag.
- With `idleAfter`, a range's new owner now waits at least 20 seconds for idleness unless its watermark was up to date, since an outage of Kafka may just have ended.
- **`Codecs.STRING` refuses a string with half a surrogate pair** as a bad record. It used to write `?`, which merged keys. If your job cuts strings, cut them between code points.
- `JsonCodec` refuses a number that is too large for its `double`, `float` or `byte`.
- Fixed: after an upgrade had shortened a time to live in processing time, a key that was written again kept its old end.
- **A savepoint with no topic ids needs `--same-input` or `--fresh-input`**, unless all its offsets are 0. That is one of 0.1, or one imported without `--bootstrap`. It used to skip the first records of another topic of the same name.
- **A job is no longer created beside the files of one of its name on another Kafka**, which made it start empty after the loss of a cluster. Give `--from-savepoint`, or `--abandon-job` for a neighbour or a job that you do not want.
- `savepoint import` refuses `--start latest` together with `--id`, and prints the offsets to give in a file instead. It refuses an export that lacks a file, so correct `cells` in its last line if you add or remove lines.
  `finish-import` refuses shards that were given different keys or watermarks.
- Fixed: editing a meter of 0.1 in an export dropped its newest slot.
- `status` names a savepoint of the job that has lost a run.
- A start from a savepoint needs `--allow-repeats` for an output that has had records and that the saved job did not write. It is refused on a topic whose `copy-unread` has not succeeded, and that command now writes to the store.
- **Changed default:** a spare no longer runs a job from `--jar` on old input records, which repeated any effect of its own. A rescale may be felt more.
  **If your job has no such effects, return true from `JobProvider.allowsWarmUp()`** to keep its warm-up.
- Fixed: state that was read from a parallel stream gave wrong values. A context, its state and its timers now throw on any thread but the call's. Use a sequential stream.
- Fixed: the answers of services were kept and not counted, so one slow request, or a function that asked again for ever, could run every worker out of memory.
- Fixed: a request that timed out gave up its place although it was still open. It now holds its place, and its key's next request, until its handler returns, and `status` reports one that hangs.
  Give a handler that ignores interrupts a timeout of its own. A split no longer lets a key have two requests open on one worker.
- Fixed: 32 handlers that hung made other requests fail unmade, and stopped a worker's metrics and reads.
- Fixed: a busy worker could hang if a call waited inside `synchronized`. Each wait for state or a service now costs about 2 µs more, or 24 µs if a class on its stack has `synchronized` in it. See [what the fixes cost](cost-of-the-fixes.md).
- Fixed: a failure with no stack trace on a job's own thread ended the worker. A failure of the JVM inside a call blocks its event, even under `onFailure(DEAD_LETTER)`.
- **Nodes of this build do not talk to nodes of earlier snapshots of 0.2**, which would skip the order to stop at a savepoint. Stop all of a job's nodes, and start them with this build. The job keeps its state.
  An earlier controller refuses a control log that this build has written to, so the way back is through a savepoint.
- Fixed: a read from S3 that was cut short was not tried again, which ended an export and could keep workers from joining.
- `savepoint import` now refuses a state name that its stage does not declare, even if the value is given as bytes. Give `--undeclared-state NAME` for one that is meant.
- Fixed: a store that was restored from a backup could show a savepoint as unused while a job read it. A job that was restored on other partitions could not start if its unused savepoint was deleted before the first `rescale`.
- Fixed: after a refused `up --from-savepoint`, a local cluster never started again. An `up` that fails now leaves the cluster's options as they were.
- Fixed: a worker deleted a store at `DIR/runs`, and anything under `DIR/warm-up`. It now refuses such a `--dir`.
- Fixed: a worker that was started on the old place of a moved store was admitted, and the state that it saved there could be lost. A worker must now find an object that the controller writes after it has asked to join.
  One that joins while the controller cannot write to the store saves no snapshots until it can.
- Fixed: `savepoint copy-unread` could reorder a key's records, and its copies could expire unread or lose their timestamps. It now refuses a topic whose settings would do that, or that has had records,
  and asks for `--key-order` if a key's timestamps contradict its partitions. `--fresh-input` on a topic that no longer begins at offset 0 needs `--skip-lost-input`.
- **`savepoint take --stop` stops a job at its savepoint**, so that a job which starts from it repeats no result. A start that may repeat results in an output is now refused.
  Take the savepoint with `--stop`, write to other topics, or give `--allow-repeats`. A savepoint of an earlier build, or an imported one, needs that option if an output has had records.
- Fixed: restarts while the store took no uploads could leave a range that no worker could load, and a worker that took over from many others could run out of memory.
- `status` now reports an output that has gained partitions, and such a job is no longer healthy.
- Fixed: a rescale fenced every healthy worker that had a record waiting for an offline or blocked output, which stopped the whole job. Now only the ranges that move wait,
  and the schedule and the load policy plan nothing until the output is mended.
- Fixed: an upsert topic could end on an old value if the events of several keys wrote the same output key. A job that upserts under another key than its event's now publishes every value.
- Fixed: one key with millions of small updates to a map or list could run its worker, and every later owner, out of memory in a snapshot.
- Fixed: long map keys took memory that `cache-bytes` did not count, and could fill the heap.
- Fixed: a worker with about 2,000 ranges or more processed nothing.
- Fixed: a read by key showed state that had expired, until it was deleted. A page of a read by name may now be shorter than its limit and still have a next one.
- Fixed: if a controller was deposed while it cut a savepoint, the stages that it had paused could stand still for a minute, and the next savepoint failed.
- Fixed: many records of one key and timestamp, or a record with many partners, blocked `inTimeOrder`, `joinAsOf` or `intervalJoin` for good. These operators keep a few more states, and an interval join gives an instant's pairs in another order.
- Fixed: a function and an aggregate in one stage shared a state of the same name, and both counted double. Such a job is now refused; rename the function's state.
- Fixed: skipping the timer of one sliding window also lost the windows after it.
- Fixed: what a processing-time timer emitted before its stage had a watermark blocked the next window. It now has the timer's time.
- Fixed: a walk over a list missed elements that were added after the list had been emptied or shortened.
- Fixed: `joinAsOf` lost a row that was deleted and inserted again, if the table's time was a field. Such a join keeps one more state, `NAME.held-changes`.
- A table's late change now reaches its joins, as well as the late topic. Before, the row stayed wrong for good.
- **Changed default:** an event that is more than a minute ahead of its Kafka record's timestamp no longer moves the watermark, and is a bad record if the job has state that expires in event time.
  A record whose Kafka timestamp is also over two minutes in the future stops its partition until it is skipped. Before, either made the rest of its partition late for good.
  **If your job goes by times that lie ahead, such as deadlines, add `allowingFutureTimes()` to its `EventTime` before you upgrade.**
- Fixed: a record that was rejected for its key, its partition or its bytes, or was skipped, still moved the watermark. Nor does a tombstone move one that goes by a field any more.
- Fixed: with `idleAfter`, an outage of Kafka counted as idleness and made events late. A partition now goes idle no sooner than 20 s after one.
- Fixed: a worker whose clock jumped expired state and fired processing-time timers. Processing time is now checked against the brokers' clocks, and idle watermarks against the worker's.
- Fixed: `get` and the console took one numeric key for its digits' bytes, and said that it had no state or showed another key's. `GET /v1/keys/KEY?typed=true` takes a number in decimal; without it, bytes that are no such number now get a 400 in place of a 404.
- Fixed: a read by name rewrote a key through its codec, and so missed keys that their producer wrote in another way. Give a source stage's key exactly as it is in the topic. A page's `next` can now always be passed as `from`.
- Fixed: with event time, `skip-record --force` still ran the job's codec on the record, which went on killing workers. Such a record now moves no watermark.
- Fixed: a node whose `--controllers` led to another job's controller served that job's values, passed it commands and was evicted by it. Controllers now turn away the nodes of any other job, and say so.
- Fixed: a spare's warm-up shared the job's provider and static fields, and so could block the real job or fill its caches with wrong answers. It now loads the job's jars a second time, so the job's own classes are compiled only once the spare is at work.
- Fixed: one read of a large view, of many large values or of a value with a cycle, or many large reads at once, could end one node after another. A view over 31 MiB, or one that loads more than a quarter of the cache (64 MiB at least), now gets a 400: read such a key by name, in pages. Many large reads at once may get a 503.
- Fixed: while one output partition was blocked, a worker's journal grew without limit, and its next failover ran every controller out of memory. A job that is stuck like that goes on once its controllers are upgraded.
- Fixed: a batch that a network cut or a freeze held back until the broker had forgotten its producer was taken twice, in an output or between stages.
  **Every topic that a job writes must now [refuse old timestamps](../../docs/operations.md#the-settings-of-outputs).** Workers set `message.timestamp.before.max.ms=300000` on it, which binds its other producers too.
  If your ACLs do not let them, set it before you upgrade, on the outputs and on `tidewater.JOB.to.*`, and grant DescribeConfigs on the outputs. Change `LogAppendTime` on these topics to `CreateTime`.
  Until then workers process nothing, and `status` says why. A result's timestamp is now that of its commit, a few milliseconds earlier than before.
- Fixed: an upgrade that swapped the sides of a join was accepted, and so was a worker that could not read the records that a spare with newer code would send it.
- **A controller whose stages, inputs, timers, partitioners or keys differ from its job's now refuses to lead**, and is not ready. Before, it wrote "complete" savepoints that lacked stages, or crashed. Such savepoints are now listed as `unreadable`.
- Fixed: a job kept the input topic of its first controller, and was healthy while its workers' code named another. Such workers are now refused. If a job was created with the wrong code, give it a new `--name`.
- **An upgrade that removes or renames a stored field is now refused** unless `--abandon-state STATE.FIELD` gives the field up, which is for good. This holds for `Codecs.record`, JSON, Protobuf and Avro,
  and for a start from a savepoint. Fields that are gone already need nothing. If a job once went *back* to code without a field, give its workers the option when you move to this build.
  In the test kit, call `JobHarness.abandonState`.
- Fixed: in an upgrade that added a field, a failover gave keys back to old workers, which erased it. Old workers now count as outdated, as when a state is added.
- Fixed: upgrades were accepted that changed the fields of a JSON key, the type or number of a Protobuf field, the type of a JSON field or the scale of an Avro decimal. To have these compared, rebuild your jar with this
  build's `tidewater-codecs`, and upgrade to it once, after the controllers, before you change a type. After that, a jar with earlier codecs is refused. A Protobuf field that is written as another type than the declared one now makes a bad record, where it read as zero.
- Fixed: records between stages expired after a week, even if the next stage had not read them. These topics now have `retention.ms=-1`, and the controller trims what is both read and a week old.
  An existing job's topics keep their week, and `status` reports them until you set `retention.ms=-1` on them. Do that once its controllers are upgraded.
- Fixed: a node did not start if `request.timeout.ms` was above 8 s, or if only the second address of a broker's name answered. A controller could exit because a topic that it had just created was slow to show.
- Fixed: a job that was created while a broker was down could get two replicas and `min.insync.replicas=1`. A controller now waits for three brokers, unless it has `--replicas N` or Kafka is a lone `tidewater broker`.
  `status` reports an existing job's topics that rely on one disk while there are brokers for more. Reassign them to three replicas and set `min.insync.replicas=2`, or give the controllers `--replicas`.
- Fixed: a `tidewater broker` that came back with an empty or an old disk could make the others erase acknowledged records. It now [catches up first](../../docs/brokers.md).
  After a reboot, and at its first start with this version, it waits for all the other brokers unless they are serving without it. `--give-up ID` ends the wait for one that is gone for good.
  If you run your own Kafka, follow [the same rule](../../docs/brokers.md#your-own-kafka) by hand.
- Fixed: a compressed backlog, a backlog on many partitions, or one blocked range could run a worker out of memory. A worker now has [one budget for its input](../../docs/architecture.md#input).
- Fixed: with a backlog of small compressed batches, a healthy worker was fenced again and again and processed nothing.
- Fixed: a batch that unpacked to over 64 MiB stopped its partition for good. Batches may now have any size, and `reset-input` can pass one that is damaged.
  **An input record of over 20 MiB is now a bad record**, and goes to the dead letters. If your job reads larger ones, have their senders split them before you upgrade.
- Fixed: after an input had lost its tail and grown again, a restart, a move or a savepoint made the job skip the new records. It now blocks until `reset-input`. Commits, checkpoints, savepoints
  and exports have gained the leader epochs of what was read. Older savepoints still restore, but lack them, so take a new one.
- Fixed: if the only upgraded worker died, its keys could stay down although spares with the new code were waiting. `status` now also says when a failover waits for such a worker.
- Fixed: an `Error` from a job's function, view, codec, event time, service handler or own thread ended the node, and then each one that took over. It now fails that piece of work, as an exception does.
- A `CopyingCodec` now encodes every value within its call, so that a failure belongs to an event. It still saves the decoding. A service's timeout of more than 100 years counts as 100 years.
- A move now leaves the engine's thread a reserve of idle time, and a worker has G1 mark while it is calm and not in a move's first seconds. Moves of busy workers take somewhat longer.
- Fixed: during `replace-journal`, a worker that had been frozen for as long as brokers remember a producer could publish a batch again.
- Fixed: a range could stand still for 30 s if its old owner died or froze early in a move.
- Fixed: a new owner could take a source that had only slowed its transfer for dead, and wait seconds for the store.
- Windows and sessions give their results sooner. Watermarks reach a later stage's timers with every commit, and timers that fall due together share their reads from disk.
  Timers of different keys that have the same time now fire in another order, which was never promised, but which a test may have relied on.
- Every benchmark also times [a plain relay](../../bench/README.md#the-relay) on the same brokers, and reports its p99 beside the job's. `--no-relay` turns it off.
- Behind a slow follower, an output with a small `max.message.bytes` takes two to four times as many records in a batch, which is then compressed with gzip. It also waits less between batches.
- Fixed: a standby could depose a healthy controller while a journal partition was slow and the control log, on the same broker, was quick.
- Behind a slow follower, commits grow to eight times `commit-bytes`, or 3 MiB at most, so that a worker gets more done in each.
- Fixed: a job could stand still for minutes after a client quota had been lifted. A long pause is now tested after 30 s.
- A worker whose `--dir` is deleted while it runs makes it again. Before, a rescale onto that worker never ended until it was restarted.
- Fixed: `repartition` said that a worker "has not joined" when it had failed or left, and `drain` said that no worker had the name of one that `status` listed as failed.
- Fixed: while commits took seconds, each range of a job with several stages could wait many commits for its turn, and results took minutes. Such commits are now shared among the ranges.
- Fixed: draining a list within one call took quadratic time, two service handlers that computed held up all other requests, and `status` did not name a call that loops while it reads state or calls a service.
- Events that use a map cost less. Of a key's events in one commit that write the same cells, only the last is journaled, and a key tries the pages that it
  used last before it searches.
- **A failover with much state is shared among the surviving workers**, and a spare joins once that state has landed. The new owners restore the saved working set in one pass.
- Moves cost a new owner less: it keeps what the old owner had in memory packed until a key is used, and transfer backs off for events in a move's first seconds.
  Fixed: a worker whose cache was full took none of that working set.
- Reading a whole map from disk takes about half the processor time, and reads in the middle of a map that grows at one end and is trimmed at the other touch fewer files.
- Fixed: in a job of several stages, new workers could be given only the stages without state, and two workers could get one whole stage each. Each stage is now
  balanced by itself, if it has at least as many partitions as there are workers.
- `bench nexmark-q3`, `nexmark-q5`, `nexmark-q8`, `nexmark-q11` and `large-key` [measure other jobs than metering](../../bench/README.md#other-jobs) through a grow and a shrink.
- A range whose writes outrun its flushes now overlaps them, within the same memory.
- Fixed: the keys of calls that waited for their turn could fill a small cache, which then held each range to one commit for every flush.
- Fixed: `savepoint import` accepted values of any size, and one of 40 MB crashed its owner in a move. It now refuses what is over 8 MiB, as a call does.
- Fixed: a worker whose cache was full of unflushed writes spent up to half its time looking for something to evict. It now takes snapshots sooner instead.
- Fixed: on a worker with no time to spare, a range that was over 4,096 records behind got almost no turns, so its stage's event time could stand still for minutes.
- Fixed: a savepoint tried for ever, and kept the job unhealthy, if the store lost a file that only the savepoint still needed. It now fails. Lost files are also
  noticed and uploaded again while a savepoint is being cut, and a worker keeps a compacted file until the commit that drops it counts.
- **Lag now counts from the last committed offset.** It is unknown, and no longer 0, before a range's first read and after its input has gained partitions.
- A new leading controller calls the job healthy only once it has seen every range make progress. `status` drops a dead worker's old problems, a savepoint says
  what its cut waits for, a restore says that it waits for an open transaction, and a deposed controller no longer logs that the store has lost files.
- Fixed: a fenced node that woke could publish a record that an operator had skipped, after newer ones. `resume-output --skip` now waits behind a dead worker.
- Fixed: an output whose `max.message.bytes` was set below 64 crashed its publisher. It now blocks like any other that refuses a record.
- Fixed: outputs that were written just after an unclean election could be published again by a later failover, once the broker had forgotten their producer.
- **A worker is no longer fenced because its job's code is slow.** A call that has not returned after the new `call-timeout` (30 s) is logged with its record and stack, and its worker
  exits with 75. Only that record's range is then blocked, until an upgrade, `skip-record` or the new `retry-record`. See [slow calls and calls that hang](../../docs/faults.md#slow-calls-and-calls-that-hang).
- `savepoint import` [writes a savepoint](../../docs/importing-state.md) from an export's lines or from a `StateGenerator` in the job's jar, on several cores or machines. `bench --import` uses it.
- A job that starts from a savepoint no longer rewrites its files, so **the savepoint stays in use until compaction has replaced them**. `savepoint detach` frees it sooner.
- **Spares can run your job's code on samples of its input**, against scratch state and with no service called, if its provider's `allowsWarmUp()` says so.
  `warmingUpOn` is gone, so remove any call of it.
- Maps and lists can be scanned lazily in both directions, and any range of them is removed in one small write. `clear()` no longer has a limit.
- `resume-output` works while `replace-journal` is under way. A savepoint is refused while an input has lost its tail and has not been reset.
- Fixed: the sweep of a map with a time to live could exceed what one call may write, and timers that had fired slowed every later move.
- Fixed: a worker could crash while it took over a range, if its first read held nothing but a transaction's marker or aborted records.
- [A new page](../../docs/assumptions.md) lists all that Tidewater assumes of Kafka and the store, and what happens otherwise.
- `Codecs.record` stores any Java record compactly. An upgrade may add, remove and reorder its fields, and is refused if it changes a type.
- A function can call other systems with `context.call` and a `Service`, with a timeout and a limit on requests in flight. Other keys go on meanwhile.
  Do not hold a lock across `context.call` or a read of state; [the guide](../../docs/services.md) says why.
- A call that misses state is parked and not run again, so its cost is linear in what it reads. The engine reads ahead in maps by itself, saves what is in use for
  a failover, and evicts a large key by page. Nodes need `--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED` and
  `--add-opens=java.base/java.lang=ALL-UNNAMED` for parking, which the launcher gives them.
- The bundled `metering` job is now written plainly, with one value and one map. It takes over the state of 0.1's version.
- Fixed: a move of values over 260 KB crashed the old owner, one busy key could outgrow the cache, and one read larger than the heap killed every worker in turn.
- **A job of 0.1 must move to this release through a savepoint.** Stored and wire records now have numbered fields, and readers skip those that they
  do not know. Savepoints of 0.1.0 are restored; its control log, journal and messages are refused.
- **Security:** somebody with no token could run a node out of memory through its HTTPS port, or keep health probes out. Connections to either port that have
  not authenticated now share a fixed part of the heap, and the oldest are closed to make room. A request must arrive within 10 s, with at most 100 headers of 32 KiB in all.
- `tidewater chaos --operations` adds deposed brokers, purged outputs, re-created inputs, quotas, lost objects and more to the faults, and
  takes the remedies where they block the job. `--kafka 3.9` runs it on Kafka 3.9.
- Fixed: a broker that was deposed and still answered could make a savepoint of several stages lose records, and make on-time events late under `idleAfter`.
  A partition's end is now confirmed with its replicas, and readers leave such a broker within seconds.
- Fixed: topics between stages inherited compaction and unclean elections from the brokers' defaults, and could lose records silently. They are now created with
  their own settings and a week's retention. Unsafe settings are refused at the start and reported by `status` afterwards, and a gap in any of a job's own topics blocks its reader.
  The controller warns of unsafe settings on inputs and outputs, if it may describe their configs.
- A node with the wrong `--store` gets no work and deletes nothing. Files that the store loses are noticed, and uploaded again by workers that have them, even
  after a restart. `status` names a store that is down or slow. `tidewater accept-store` goes on with one that was emptied. See [recovery](../../docs/recovery.md).
- A job whose journal topic is deleted or trimmed says so, and `tidewater replace-journal` goes on with the state that its workers still have.
- A job whose control log is gone refuses to start empty, unless it is given `--from-savepoint` or `--abandon-job`.
- A job restarts and fails over after its output's last records were purged, expired or compacted, and no longer doubles them. Where Kafka cannot tell
  whether they were written, the output blocks, and `tidewater resume-output` resends or skips them.
- Output batches are split to fit `max.message.bytes`. A dead letter that does not fit is truncated, an output record that does not fit fails its call,
  and records of 2 MiB pass between stages. Grant `DescribeConfigs` on outputs, or Kafka's default limit is assumed.
- `status` and the controller's log say why a failover is blocked.
- A late follower or distant brokers make a job slow and no longer stop it. Timeouts follow each broker, and Kafka's usual client settings for them are honoured.
  A node that cannot reach Kafka or log in logs why.
- Client quotas are honoured and named in `status`, and get no worker fenced.
- An input that is deleted and created again blocks its stage, where the job used to skip into the new topic. So does a partition that loses records which the job had read.
- An input that gains partitions blocks its stage before any window or timer is wrong, whatever the new number.
- `--skip-lost-input` restores a savepoint, or copies its unread input, after retention has passed some of its offsets, and keeps all the others.
  `--fresh-input` is now refused on the topic that the savepoint has read, whose records it counted twice.
- Fixed: `savepoint copy-unread` silently left out the records behind an open transaction, a controller's death could undo `accept-store` or leave the job
  unhealthy after it, and the lag of an input that was created again was shown as 0.
- A leading controller whose control log is purged writes the job's state there again at once. `status` names a worker that cannot join because the state is damaged.
- `tidewater reset-input` goes on with an input that was created again, trimmed or truncated, and keeps all state.
- A savepoint can be restored on another topic, or another number of partitions. `savepoint copy-unread` fills a new topic with what it had not read.
- A new job is no longer blocked if its first records expire before it has read anything.
- `tidewater skip-record` drops or dead-letters the one record or timer that blocks a range, and keeps all state. It does nothing without `--yes`.
- A range that has input waiting and makes no progress is reported as stalled, with what it waits for, whatever the cause. `status`, the console and the new
  `job_healthy` metric give one verdict. Ranges that are dead, stuck or have no owner show their true lag, and a lag that nobody knows is no longer shown as 0.
- A worker that is stuck in the job's code logs the record and the stack within seconds, and `status` names the record. A controller that cannot lead, create the
  job or admit workers says why in `status`.
- The metrics `range_held` and `job_held_ranges` and the alert `TidewaterRangeHeld` now say `blocked`. `job_stalled_ranges` and `TidewaterRangesStalled` are new.
- A job's `NullPointerException` keeps its message and stack trace in a worker's log.
- A standby no longer deposes a healthy leader just as a quota or a slow spell of Kafka ends.
- After several quick moves, a range no longer waits seconds for an old owner that cannot read its own copy.
- A job lets go of its savepoint even if its first attempt looked at the wrong store.
- A status that a slow control log has made old shows the lag as unknown, not as 0.
