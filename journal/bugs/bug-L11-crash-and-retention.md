# L11. A crash, a long stop and retention block the job, and the remedy doubles records

**Fixed** for outputs [with ids](../decisions/bound-batches.md), which resend by themselves. Rank 2, broken promise. For other outputs it is a limit that [the guarantees](../../docs/guarantees.md#what-the-job-cannot-know) state.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested commits, outputs, inputs and the Kafka client.
On real processes, after a stop of two days, `--resend` gave 401,193 results for 400,000 events: all the records in doubt had been written. A crash with a controller running cannot meet this, since the failover comes within seconds.

## Cause
A batch that was written, deleted and forgotten leaves the same broker as one that never arrived.

## Fix
No orderly stop meets this any more, unless Kafka is too slow to take the last results. `down` gives the workers SIGTERM and waits, for up to 10 s, until the controller has fenced them and published their last results. A worker that gets SIGTERM and finds no controller
takes no more records, publishes what it has, and commits once more to say so, within 1.5 s. `down` takes about three seconds longer. Since [L3](bug-L3-producer-state-older-than-a-day.md), a longer `producer.id.expiration.ms` also covers any shorter outage, unless a broker restarts after retention has emptied the partition.

What is left cannot be fixed, and the job blocks rather than guess. Take a commit with one result for a partition that another worker also writes, and let every node lose power just after the commit counts.
In the first run this worker's batch was written, at offset 7, and the other's was not. In the second the other's was written there, and this one's was not. Two days later retention has emptied the partition and the broker has forgotten both producers.
The journal, the store and every answer of the broker are then the same in both runs. Sending the result again is wrong in the first, and leaving it out is wrong in the second. Recording each acknowledgement only moves the gap, since the power can fail before that record too.

### Transactions were tried
A prototype, `TransactionalPublisher`, wrote each batch and a marker for it in one Kafka transaction, on three real brokers of Kafka 4. The marker outlives a wiped output, and says whether the batch was committed.
That settles this bug for readers with `read_committed`. It does not for those with `read_uncommitted`, which is the Java consumer's default, and who are promised each result once too.

Let the power fail while the transaction is open. In the first run its batch was written, at offset 7, and such a reader has seen it. In the second another worker's was written there instead.
Kafka aborts the transaction after its timeout, by default 15 minutes at most, so there is no marker in either run. Once retention has emptied the partition, the runs look the same again.

Transactions would also make every shorter outage beyond that timeout worse. Today the job gets through it exactly. With an aborted batch in the log, one kind of reader lacks the result unless it is sent again, and the other then has it twice.
[K23](bug-K23-wiped-topic-and-a-late-batch.md#transactions-were-tried) has the other costs. The expiry of a transactional id was not run, since the marker does not depend on it.

## Test
`OutputOutagesTest.aJobThatWasKilledUnderLoadAsksRatherThanRepeatWhatRetentionHasDeleted` requires the block, and `OutputIdsTest` that an output with ids goes on. Its control, in which the output keeps its records, passes.
`aWorkerThatIsStoppedUnderLoadWithNoControllerLeavesNoResultInDoubt` covers SIGTERM, and `LocalClusterIT` checks that `down` asks its workers to stop.
`ProducerStateIT.PublishingInTransactions` is the experiment with transactions.

## Attacked
The first reproduction still blocked with SIGTERM, which is fixed as [H5](bug-H5-controller-stopped-right-after-its-workers.md). Without `quit`, the test of SIGTERM with no controller fails.
On real processes `down` ended every process, and `up` came back healthy at the same size. It took 5 s for a sound job, 12 s with frozen workers, and 32 s with a frozen broker or controller, since the 10 s do not bound a call for the status.
The argument about a power cut holds. Counting the deleted offsets would settle many real cases, but only by assuming that nobody else writes to the output.

A second reader agrees, for outputs that are published without transactions. Publishing before the commit would show readers results that never count. A record of the job's own beside each batch does not help, since Kafka writes
the partitions of one request separately, and one inside the output is deleted with the batch. The two runs need two writers of one partition, or a foreign one, and the job cannot rule out the latter.
Transactions have since been tried, as told above.
