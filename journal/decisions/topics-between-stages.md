# The settings of topics between stages

**Problem.** A topic between stages was created like a user's, so it took the brokers' defaults. With `log.cleanup.policy=compact` and a second
stage that was behind, 151,388 of 250,000 records were lost on Kafka 4.4, and `status` said healthy. The reader stepped over the gaps in the
offsets, as it must on a user's input, where transactions leave them.

**Choice.** There are three defences, since each alone has a hole.
1. The topic is created with its own `cleanup.policy`, `unclean.leader.election.enable`, `min.insync.replicas` and retention.
2. Every node checks the first three when it starts, and the leading controller every ten seconds. Somebody can still alter the topic between two checks.
3. The reader stops at a gap. This is the one that keeps answers right; the others keep the records. Scans of the journal and the control log stop
   too, since a fence that had been compacted away would otherwise go unnoticed.

**Retention.** The topics have none, and the leader trims what every range has read ([K34](../bugs/bug-K34-expiry-between-stages.md)). At first it kept a week, since a publisher may have to look for its last batch,
and a broker that took the partition over after a trim knows nothing of its producer id. A trial then found an erased customer's address in two such topics, and a week of an idle job's marks came to 790 GB.

Records now go after an hour, below every term's floors. Two ways to learn those were weighed, and only the second was built.
- The leader could assume that a term which reports no stuck output has recent floors. A spare that cannot reach one broker has neither a stuck output nor a recent floor.
  `PromptTrimsTest.nothingGoesAboveTheFloorOfATermThatHasNotLearntANewerOne` is that case.
- Each term reports its floors every five minutes. By calculation, 320 workers and 960 partitions make 307,200 offsets a topic in that time, or about a thousand a second. The leader keeps 2.5 MB for them.

One blocked output of any kind keeps its term from reporting, and so puts the whole job back to the week. That costs only disk.

**Inputs and outputs** get a warning in the controller's log and nothing more. A team may choose unclean elections knowingly, and a job that was unhealthy
for good would teach them to ignore `status`.
