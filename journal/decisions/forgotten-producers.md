# Forgotten producers and wrong clocks

Searches now go by producer state and offsets, not by time, so the first fix below and its planted bugs are gone:
see [outputs whose records are gone](outputs-without-evidence.md).

**Problem.** Exactly-once output leans on the broker refusing a sequence that it has seen. It forgets a producer id when the
stamp on its last batch is a day old, and then takes anything. The model showed one way to a repeated batch, and the simulator's
brokers never forgot. We made them forget as Kafka does (after 45 s, by record stamps; the log's contract test shows a real
broker doing the same), let clocks jump by days, and added a fault that outlasts a broker's memory. Of 2,000 seeds,
29 then published an output twice and 14 never caught up. There were four causes.

| cause | fix | what fails without it |
| --- | --- | --- |
| A clock set back stamped a batch before its commit's time, so the finisher's search started after it. | No batch is stamped before its commit. | model `stampNotBeforeCommit`; planted bug `stamp-before-the-commit` |
| A clock a day behind made the broker forget the id at once, so an ordinary resend was a second copy. | Stamps are by the brokers' clocks. | model `stampByBrokersClock`; `LogContract` |
| A publisher that was paused, or deaf to Kafka, for a day sent what a finisher or it itself had already written. | It searches first if its evidence is over 10 s old. | model `scanAfterALongWait`; planted bug `send-on-old-evidence` |
| A clock an hour ahead got every record refused, until somebody set it right. | A job's own topics use `LogAppendTime`, whose answers tell the brokers' time. | `LogContract`; planted bug `date-a-commit-by-its-own-clock` |

The second and third were not among our documented caveats. The third needs no wrong clock at all.

**Why not an offset in the commit?** That was our first guess, and it mends only the first cause. It also needs a recent
offset for every output partition before the term first writes there, or a failover reads the partition from its start; so every
worker would have to poll every partition. The broker's time index gives the same bound for nothing, once stamps are in order.
Commits have the same fields as before. The price is one empty commit at the start of a term, to learn the time.

**Why not search before every resend?** When a broker fails, every worker would read each of its partitions at once.
Evidence keeps for 10 s, which outlasts a change of leader and is far short of a day.

**A suspended machine.** We first aged evidence by the monotonic clock, and the simulator's pauses let that clock run. On a
suspended machine it stands still, so a publisher woke with day-old evidence that looked fresh. A review found this, not the
simulator, which now suspends machines too: 5 of 2,000 seeds then published an output twice. Evidence is now also stale if the two
clocks disagree by over a second, either way, on its age (planted bug `age-evidence-by-one-clock`). A needless search is all that a
wrong time of day can cost.

`BrokerClock` had the same flaw: it carried the brokers' time forward by the monotonic clock, overruled a time of day that was
right, and so stamped batches a day behind. From inside, a suspension looks just like a clock set ahead, and trusting the time of day
would date a commit in the future and hold up its outputs. So until the next append is answered it keeps both readings: commits
take the earlier, and batches the later. The simulator had a perfect stand-in for this class, and now runs the real one.

**Waking with a wrong time of day.** That was not enough, since both readings can be too early. A node that woke with its time of day
behind by the expiry stamped batches that were forgotten at once. So did one over an hour ahead, because we took a refused stamp to
mean that there had been no suspension. A resend was then a second copy. Now a jump or a refusal only puts the time in doubt, and
nothing is published until an append made after it is answered (`WakingTest`). A finisher may have no append coming, so the publisher
makes its own, a `Probe` in the term's journal; and a slow answer ends the doubt too, or slow brokers would hold up outputs for ever.

**What remains.** A pause that freezes both clocks for a day cannot be seen from inside. Looking and sending are two steps, so a batch that spends a day between them, or unreplicated, can still be
repeated. And the brokers' clocks are trusted. All three are in [the guarantees](../../docs/guarantees.md).
