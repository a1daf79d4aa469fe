# K23. A batch is repeated if its topic is wiped while a copy is on its way

**Fixed** for restarts and reassignments, by [binding a batch to its connection](../decisions/bound-batches.md). Rank 2, wrong answer. What remains is stated in [the guarantees](../../docs/guarantees.md#what-the-job-cannot-know).

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
In the simulator, a worker's batch was held in its socket and the finisher published it. Five seconds later the topic was re-created, or purged and reassigned. When the cut healed, the record came again.
The rest of this report, a copy that arrives after the producer has expired, is fixed as [B3](bug-B3-held-back-batch.md).

## Cause
The limit on old stamps relies on a broker forgetting a producer only by age. A wiped partition forgets it at once, while the late copy's stamp is still young. A re-created topic also lacks the limit until a worker next looks.

## Fix
The re-created topic is fixed from Kafka 4.1 on. A batch now names the topic id of its floor, which is the topic that its evidence is about. The broker refuses a request for another id, and the client refuses
a batch that had not left yet, on any version. The publisher then searches. That costs a search and a fence check after a re-creation, and a write that was unanswered just then is now a doubt where it used to be sent again.

### Why the broker cannot prevent the rest
This argument overlooked that a held request belongs to one socket. It now holds only for a partition that returns to the same broker.

Kafka 4.4's `UnifiedLog.append`, `LogValidator` and `ProducerAppendInfo` judge a batch by its size, its records, its stamps and the partition's memory of its producer. A batch cannot name an offset or a leader epoch,
and a partition with no memory takes any sequence and any epoch from 0 on. Only a transactional batch is checked against anything outside the partition.

Take two runs in which a worker goes silent with a batch committed, and the finisher finds that the partition lacks it.
In the first the worker has died before it sent anything. In the second its request sits in a socket or a frozen machine. The finisher sees the same in both, and the wipe lies in the future.
After the wipe the broker holds nothing of the producer, and a write names no leader epoch, so only the stamp is left to refuse the late copy. Whatever was published since, by the finisher or by a successor, is then repeated or overtaken.
To be safe in the second run, the finisher must therefore publish nothing, and hand over nothing, until the limit has passed. It must then do so in the first run too, which is every ordinary crash under load.
A worker would have to do the same after every write that times out. Each would take five minutes instead of seconds, to guard against an operator who empties and moves a live output within those minutes.

That wait was built and run. Before each search, `OutputQueue` waited until no earlier request could be taken, and a write that timed out led to a search. The test for a purged and reassigned topic then passed.
But the finisher published after 602 s where it had taken milliseconds, and a failover hands over no range before that. Sixteen tests of publishers failed with it. Four seeds of the simulator passed, but its limit is 21 s.
So every crash under load, and every timed-out write, became an outage of ten minutes. That is a worse bug than this one, and the wait was taken out.

Acting once a purge is seen was weighed too. The job cannot make the broker remember again, since Kafka takes no empty batch and a marker needs rights on the whole cluster. It could lower the topic's limit until the copy is too old,
but that loses the race against a copy that comes before its next look. It would also refuse other producers' records after an ordinary power cut, since the job itself empties the topics between stages.

Waiting only where a wipe has been seen does not help, since a copy that is published after the wipe is remembered. A skip publishes no copy, and it does wait ([K24](bug-K24-skipped-record-comes-late.md)).

### Transactions were tried
Kafka's transactions keep a producer's epoch outside the partition. A prototype, `TransactionalPublisher`, was run against three real brokers of Kafka 4. Once a transaction has ended, a wiped partition does refuse its late copy.
But a finisher must end the dead worker's transaction in one of two ways, and both do harm under ordinary faults.

| the finisher | a reader with `read_committed` | a reader with `read_uncommitted`, the Java consumer's default |
| --- | --- | --- |
| aborts it and sends the batch again, as Kafka's producer would | is right | sees the result twice, after a plain crash |
| takes it over and commits it | is right, but sees no worker's later results in that partition until then | is right |
| comes after the transaction's timeout, by default 15 minutes at most, when the broker has aborted it | lacks the result unless it is sent again | sees it twice if it is sent again |

So taking over would narrow this bug to a wipe while the transaction is open, when the partition still takes a batch twice. In return, every outage of a quarter of an hour under load would give one kind of reader a wrong answer.
That is a worse bug, so outputs are still published without transactions. They would do for a job whose readers all promise to use `read_committed`.

### The repeat is no longer silent
A publisher notes each partition for which a request went unanswered, and a finisher each one that it had to search. `RepeatWatch` looks for those copies until their stamps have expired: the worker while it lives, and then the leading controller.
`status` names the offsets of one that was written, and the job is unhealthy until `accept-loss`.

The watch asks only for the partitions' ends, every few seconds. After an election it asks whether the broker knows the producer, and then reads the batch headers since its last look, once. A batch counts as a repeat only if a later leader,
or another topic, wrote it after the place where those sequences were known to end. So a finisher's own copy is none.

It costs a field in commits and reports, and four new events in the control log, which an earlier build cannot read. It misses a repeat that is itself deleted before the next look, or whose producer expires while no controller runs. If a Kafka 3.9 broker [keeps its leader epoch](bug-I10-lost-output-tail-on-kafka-3-9.md) through a restart, it misses one only if that restart came before the watcher's first look.
If the first copy was lost in an unclean election, the second may be reported though the log has it only once.

The watch used to give up the oldest of over 4,096 copies, and all those of a term that `replace-journal` ended. Now it gives up none.

- A worker reports its copies with each release and each fallback, which are all that the job can go on from with no journal. The leader logs them in the same record.
- A restatement of the control log holds 4,096. The rest are logged again behind it, and the log is trimmed only then.
- A worker with over 4,096 drops a copy once it has looked as far as a later one of that partition, whose search then covers both.

That costs a field in reports, and the leader now also watches the copies of live terms, at a few hundred bytes of heap each. The store's copy of the control state has only the first 4,096, so `--recover-job` still loses any others.

## Test
`LateOutputTest.aBatchThatACutHeldBackIsNotRepeatedInATopicThatWasWipedMeanwhile` passes for a re-created topic, and failed before. It passes for a purged and reassigned one since the simulator has sockets. `aWorkerThatWasFrozenWithItsClocksSendsNothingOnANewConnection` needs the binding, and `LogContract` checks it on real brokers.
`WipedOutputTest` has the repeat reported behind a live worker, a dead one and a change of controller, and nothing reported for a copy that the broker knows. Its four cases with a repeat fail if the watch finds nothing.
`LateCopyNotesTest` has over 4,200 copies, through a restart of all nodes, and a journal that is replaced with its worker alive or dead. All five cases failed before, with a repeat in a healthy job.
`ProducerStateIT.PublishingInTransactions` is the experiment with transactions.
`OperatedLogContract.aCopyThatAWipedPartitionTookIsFoundAndNoOtherBatchIs` has Kafka 3.9 and 4.4 take such a copy, and finds it.
`OperatedLogContract.aBatchForATopicThatHasBeenCreatedAgainIsNotWrittenOnceTheClientKnows` holds Kafka and the simulator to the rule.

## Attacked
The argument holds, but it shows a price and not that no fix exists. Waiting out the limit in every failover would close the gap. At five minutes no crash would be recovered in the promised time.
A limit of a few seconds would make the wait bearable, but then a slow follower or a clock that is seconds off stalls the output, and so do its other producers. The wait has since been built, as told above.
A higher producer epoch does not help, since it is wiped with the rest, and a stamp cannot be made to expire early without changing the results' timestamps.
The summary above had left out that a restart makes a broker forget an emptied partition's producers too. With the topic's id taken out of the batch, the test for a re-created topic fails.

The watch missed every repeat that followed a restart in the same leader epoch. It now looks closer whenever an old broker may have restarted, and counts a batch of the same epoch once it has seen the log end behind the original.
`WipedOutputTest.aRepeatIsFoundAfterARestartThatKeptTheLeaderEpoch` fails without that, and `aRestartThatKeptTheLeaderEpochAndTheRecordsRaisesNoAlarm` is its control. This was not run on a real Kafka 3.9.
By arithmetic, 4,096 copies take about 300 KB in a restatement, and under 1.5 MB with the longest topic names, where a record may have 17 MB. With 1,000 output partitions, five failovers within ten minutes can reach that number.
