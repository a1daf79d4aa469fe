# E6. A lost commit's results that arrive after the check are doubled

**Stated.** What is left needs Kafka to lose a commit that it had acknowledged. To close it would cost every restart of a whole cluster five minutes, so [the guarantees](../../docs/guarantees.md#limits-that-we-chose) state it as a choice. [The argument was checked](../decisions/what-the-job-cannot-know.md) by a reader who had not written it.

## How it showed
It was noted by a reviewer, in an attack on [K12](bug-K12-lost-journal-tail.md), and then staged in the simulator. A worker was paused with the count 3 on its way, and its journal lost that commit. A spare published the 3, and the first batch arrived 15 s late. The output had 1, 2, 3, 3, and `status` named no problem.

## Cause
`TailCheck` asks each output once how far the fenced term's producer got. The batch had not arrived then. It has the next sequence of that producer and a stamp that is young enough, so the broker takes it.

## Fix
The repeat is now prevented while the worker is not thought to be gone, or while the output keeps its leader. It is reported otherwise.

- **The worker's last report is evidence.** If it had counted more commits than the journal has, that is a loss, whatever the outputs say.
- **One election is clean.** A job's own topics allow no unclean election by their settings. So a tail is lost only by an election that an operator orders, or when every replica has stopped. Both follow a time with no leader, which takes a leader epoch of its own.
  If the fence is at most one epoch after the last commit, as when one broker crashes, the failover does not wait.
- **After two or more epochs, `LastBatches` waits before the outputs are asked.** It evicts the worker, and goes on at once if its address refuses connections or a new process asks to join in its place.
  If the same process joins again, it goes on 20 s later. If nothing is heard, it waits until the term's stamps are too old to be taken. `status` says so, and `accept-loss` ends the wait.
- **After any election, each output's leader is made to refuse the term's producer**, and is then asked a second time. That happens when the finisher is done, since a batch that begins within the journal's sequences is not refused.
  `ProducerFences` sends an empty transactional batch under the old producer id. While a leader verifies a transaction, it refuses higher sequences of that producer, so that none overtakes the batch. There is no such transaction, so nothing is written and the refusal stays.
  The late batch has then either arrived, and the failover stops for `accept-loss`, or is refused.
- **After any election, the leader asks the outputs again** every half of their limit on old stamps, until no stamp of the term can be taken. That is logged, so the next leader goes on with it ([G40](bug-G40-late-results-forgotten-by-the-next-leader.md)).

It costs availability. A worker that is frozen, cut off or has lost power while its journal passes two leader epochs has its ranges down until it is back, or for the outputs' limit on old stamps, which is five minutes by default.
Two clean elections in a row look the same. A first version waited twice as long, to allow for a journal's broker whose clock is ahead, and a sound job in the simulator then did not catch up in time. A repeat that such a clock lets in is now only reported. A join and the control log have new fields, which an earlier build skips.

The fence costs such a failover one more write and one more search for each output partition. On Kafka before 4.1 that is every failover. Brokers count each of those writes as failed, and one that has a transaction coordinator logs a line for each. With 1,000 output partitions on one real broker, such a term ended 1.9 s after its fence.

**What is left.** The fence is in one broker's memory, and only a leader takes it. So a batch that is on its way to another replica is still taken if that replica becomes the leader before the batch arrives, within the five minutes of its stamp.
A failover also goes on with no fence if the job lacks the right, if the brokers verify no transactions, or if three tries get no answer. The controller's log warns of the first two. `status` reports the repeat in all of these cases.

Waiting for the stamps after every election would close that. But a job whose brokers and workers were all killed and started again gives the controller the same answers, so every restart of a whole cluster would take five minutes.

Two other ways to fence were rejected. A batch with a higher producer epoch must have a record, which readers would see. A transaction marker needs rights on the whole cluster, and leaves a gap that blocks the next stage.

## Test
`LostTailsTest.aPausedWorkersLostResultIsWaitedForAndNotDoubled` and `aLostCommitThatItsWorkerHadReportedIsALossWhateverTheOutputsSay` had the count 3 twice without the fix. `aLostCommitsResultThatArrivesAfterTheCheckIsNotDoubledInSilence`, which first showed the bug, now finds the report.
Their neighbours show that sound jobs do not wait.
`aKilledWorkersLostResultThatIsHeldUpOutsideItsProcessIsNotDoubled`, the two `aPausedWorkersLostResultIsRefused` cases and two more fail without the fence. `ProducerFencesIT` shows on real brokers of Kafka 3.9 and 4.4 that the fence holds and writes nothing, with and without a transaction coordinator.
`aLostResultThatIsHeldUpUntilItsOutputHasAnotherLeaderIsDoubledAndReported` asserts the stated rule.

On real processes, a lone Kafka 4.4 broker that was killed and started again took the journal from leader epoch 0 to 2. The failover of a frozen worker then waited, and `status` said so. Five seconds after that worker was killed the job was healthy, with 3,000 of 3,000 results.

The late batch was staged on real processes too. The broker lost a commit, and that commit's first batch was sent to it byte for byte after the failover. On `2c11d9d9` the broker took it, and a result came twice. With the fence it was refused, and all 400 results were right.

## Attacked
How long a sound job waits was measured on real processes, with Kafka 4.4 and a failure timeout of 3 s. Every result was right. The time of a failover is measured and not promised.

| fault | served after |
| --- | --- |
| three brokers: the worker is frozen while one broker is stopped or killed, five times | 1 to 7 s |
| three brokers: two rolling restarts under an idle worker, and then its machine vanishes | 1 s |
| one broker is killed with the worker, which comes back under its id | 5 s |
| one broker is killed while the worker is frozen | 21 s after it wakes |
| one broker is killed, and the worker's machine vanishes | 304 s |
| three brokers: all lose power, the workers come back under new ids, and the old addresses are silent | 316 s |

So one broker's fault among three costs no wait, but a power cut does unless workers keep their ids or addresses. Two needless waits are mended in [G23](bug-G23-needless-wait-for-last-batches.md). Reassignments and preferred elections were not run.

On 4.4 every restart of a lone broker took two leader epochs, and a power cut of three at least two. On 3.9 a lone broker's took none, so the claim that a loss takes two does not hold there: see [G22](bug-G22-lost-journal-tail-on-kafka-3-9.md).

A paused worker on a broker before 4.1, and a worker that only seems gone because a firewall resets connections to it, are not waited for. Their batches meet the fence like a killed worker's.

The waits of 304 and 316 s end with no operator, as PR41 promises, but they are longer than the three minutes that the promise check allows. They need a worker that never comes back, under its id or at its address, and whose address stays silent. A lower
`message.timestamp.before.max.ms` on the outputs shortens them. The fence does not replace the wait, since that would leave a frozen worker's results to the case that is left.

Sending the successor's first real batch under the old producer id was reasoned through, and not built. A broker takes a batch with the same sequence and count for a copy and acknowledges it, so every successor would have to read back which batch was written.
And it protects no partition to which no successor writes, where a result of the lost commit would still appear.

A new tester, on real processes, killed a worker together with the leader of its journal, and then sent the old producer's next batch to every output partition. Kafka 4.4 refused all 260, and 3.9 all 180. In two rounds the worker had committed after the election, so no fence was due. A tail was not really lost in those runs.
Fences go to a broker one at a time, so by reading a transaction coordinator that is slow or cut off can hold up the failover of a wide job.
