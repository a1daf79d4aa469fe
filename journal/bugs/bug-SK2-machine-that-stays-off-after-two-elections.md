# SK2. After two elections, the failover of a machine that stays off waits though nothing was lost

**Open.** Rank 3, outage. If a worker's machine stays off while its journal changes its leader twice, as when all brokers restart, its ranges wait for five minutes by default, even if Kafka lost nothing. Start the worker again under its old id, or have your platform run [`worker-gone`](../../docs/recovery.md#an-output-or-a-journal-loses-its-tail).

## How it showed
In `brokers-restart` of [the benchmark of sick machines](../../bench/sick/README.md#figures), a worker loses power and all three brokers are killed and started again. The failover ended only when the worker's address answered again. Every answer was right.

## Cause
This is the wait of `LastBatches`, from [E6](bug-E6-lost-commits-results-arrive-late.md). Nothing was lost in those runs, but **by all that the controller can see, a repeat is possible**, so the wait must stay until there is more evidence.

- The journal has passed two leader epochs since its last commit. Brokers that were killed keep what they had not flushed, and brokers that lost power do not. Both give the same epochs, as do two clean elections.
- The worker's last heartbeat counts no commit that the journal lacks. But it may have committed after that heartbeat.
- The outputs have no result beyond the journal. But one may still be on its way.
- The worker's address is silent, as is that of one that is only cut off. The benchmark's worker is in fact only stopped, behind a firewall.
- The fence of the producer is in the memory of each output's present leader. Leaders are likely to change again as the other brokers come back.

With the wait taken out, `LostTailsTest.aSilentWorkersLostResultThatReachesAnotherLeaderIsNotDoubled` gives the counts 1, 2, 3, 3. In `verify/model/tails.pml` the wait is the rule `awaitLastBatches`, which `noRepeat` needs.

## Design for a fix
- **Where the worker falls silent with the brokers**, as in the benchmark, only somebody who knows that the machine is off can end the wait. `worker-gone` takes that word. What is missing is something that gives it unasked, such as a hook on the platform's notice that a machine was destroyed. In the benchmark's `brokers-restart-told` a script gives it, and the ranges then wait 1.3 to 1.9 s longer than a plain relay.
- **Where the elections were clean**, the leading controller could prove that. It would note each leader epoch of the journals in use, with its leader. If it has seen every epoch from the last commit to the fence with a leader, there was no time without one, and the rule for one election holds for them all.
  An epoch that it missed keeps the wait. That needs the model changed first, and does not help when all brokers restart.
  It was not built, since it would seldom help at all: a leader that has the time to see an epoch with a leader also has the time to write its fence in it.
- **Publishing only what a controller has heard of** would make the last heartbeat a proof. But it puts the controller on every event's path, and the job would stop without one. It is rejected.

A lower `message.timestamp.before.max.ms` on the outputs shortens the wait.

## Test
`LostTailsTest.aWorkerThatStaysOffIsReplacedAtOnceAfterTwoElectionsThatLostNothing` is expected to fail, and checks that the job goes on by itself in the end.
The simulator stages a time with no leader as one more election, so the second design must first teach it the difference.
