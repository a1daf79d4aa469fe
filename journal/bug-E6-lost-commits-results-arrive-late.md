# E6. A lost commit's results that arrive after the check are doubled

**Open.** Rank 3, wrong answer. If Kafka loses a journal's last commit just as its worker is killed or seems so (or, before Kafka 4.1, is paused), and a result of that commit is still held up when the failover asks, that result is published twice, which `status` then says unless a very wide job also changes its leader. Keep the journal on three replicas with unclean elections off, so that Kafka loses no acknowledged write.

## How it showed
It was noted by a reviewer, in an attack on [K12](bug-K12-lost-journal-tail.md), and then staged in the simulator. A worker was paused with the count 3 on its way, and its journal lost that commit. A spare published the 3, and the first batch arrived 15 s late. The output had 1, 2, 3, 3, and `status` named no problem.

## Cause
`TailCheck` asks each output once how far the fenced term's producer got. The batch had not arrived then. It has the next sequence of that producer and a stamp that is young enough, so the broker takes it.

## Fix
The repeat is now prevented while the worker is not thought to be gone, and is reported otherwise.

- **The worker's last report is evidence.** If it had counted more commits than the journal has, that is a loss, whatever the outputs say.
- **One election is clean.** A job's own topics allow no unclean election by their settings. So a tail is lost only by an election that an operator orders, or when every replica has stopped. Both follow a time with no leader, which takes a leader epoch of its own.
  If the fence is at most one epoch after the last commit, as when one broker crashes, the failover does not wait.
- **After two or more epochs, `LastBatches` waits before the outputs are asked.** It evicts the worker, and goes on at once if its address refuses connections or a new process asks to join in its place.
  If the same process joins again, it goes on 20 s later. If nothing is heard, it waits until the term's stamps are too old to be taken. `status` says so, and `accept-loss` ends the wait.
- **After any election, the leader asks the outputs again** every half of their limit on old stamps, until no stamp of the term can be taken. That is logged for up to 2,048 pairs of term and partition. The leader keeps 262,144 more in its memory, and the next leader does not know of those.

It costs availability. A worker that is frozen, cut off or has lost power while its journal passes two leader epochs has its ranges down until it is back, or for the outputs' limit on old stamps, which is five minutes by default.
Two clean elections in a row look the same. A first version waited twice as long, to allow for a journal's broker whose clock is ahead, and a sound job in the simulator then did not catch up in time. A repeat that such a clock lets in is now only reported. A join and the control log have new fields, which an earlier build skips.

**What is left** is a batch that outlives its process, and a journal on which somebody has turned unclean elections on, which `status` reports. Take a job whose brokers and workers were all killed and started again, and one whose brokers lost power while a batch of its killed worker
is held up outside that process. Every answer that the controller can get is the same in both until that batch arrives. So either every restart of a whole cluster takes five minutes, or the second job repeats a result. The job goes on, and reports the repeat.

The old producer cannot be fenced in the output instead. A batch with a higher producer epoch must have a record, which readers would see. A transaction marker needs rights on the whole cluster, and leaves a gap that blocks the next stage.

## Test
`LostTailsTest.aPausedWorkersLostResultIsWaitedForAndNotDoubled` and `aLostCommitThatItsWorkerHadReportedIsALossWhateverTheOutputsSay` had the count 3 twice without the fix. `aLostCommitsResultThatArrivesAfterTheCheckIsNotDoubledInSilence`, which first showed the bug, now finds the report.
Their neighbours show that sound jobs do not wait. `aKilledWorkersLostResultThatIsHeldUpOutsideItsProcessIsNotDoubled` is expected to fail, and checks that the repeat is reported.

On real processes, a lone Kafka 4.4 broker that was killed and started again took the journal from leader epoch 0 to 2. The failover of a frozen worker then waited, and `status` said so. Five seconds after that worker was killed the job was healthy, with 3,000 of 3,000 results.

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

More is left than a batch that outlives its process. These repeats are reported, and not prevented:
- a paused worker's, on a broker before 4.1 that kept its leader epoch;
- that of a worker which only seems gone, because a firewall or a proxy resets connections to it, or because a second process has been started under its id.

The report itself is lost with a change of leader, for the pairs of term and partition beyond the first 2,048.

The argument above shows only that asking and waiting cannot do it. A direction that has not been tried is to send the successor's first real batch to each partition under the old producer id and its next sequence. The broker then takes
either that batch or the late one, and never both. The successor would have to read back which it took, and several successors would have to take turns.
