# Forgotten producers and wrong clocks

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

**What remains.** Looking and sending are two steps, so a batch that spends a day between them, or unreplicated, can still be
repeated. And the brokers' clocks are trusted. Both are in [the guarantees](../docs/guarantees.md).
