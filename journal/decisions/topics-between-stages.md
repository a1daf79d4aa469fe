# The settings of topics between stages

**Problem.** A topic between stages was created like a user's, so it took the brokers' defaults. With `log.cleanup.policy=compact` and a second
stage that was behind, 151,388 of 250,000 records were lost on Kafka 4.4, and `status` said healthy. The reader stepped over the gaps in the
offsets, as it must on a user's input, where transactions leave them.

**Choice.** There are three defences, since each alone has a hole.
1. The topic is created with its own `cleanup.policy`, `unclean.leader.election.enable`, `min.insync.replicas` and retention.
2. Every node checks the first three when it starts, and the leading controller every ten seconds. Somebody can still alter the topic between two checks.
3. The reader stops at a gap. This is the one that keeps answers right; the others keep the records. Scans of the journal and the control log stop
   too, since a fence that had been compacted away would otherwise go unnoticed.

**Retention** is a week with no limit in bytes, and it is not checked: a record that expires unread blocks its range, so it is never lost silently.

We first meant to keep records for ever and let the collector trim what every range has read, as Kafka Streams does for its repartition topics.
That would bound the disk and could never lose a record. But a publisher that wakes from a long pause finds out whether its last batch was written by
looking for it in the topic, and a broker that took the partition over after the trim knows nothing of its producer id. Prompt trimming would turn a
rare caveat into a routine way to send a record twice. We did not build it.

**Inputs and outputs** get a warning in the controller's log and nothing more. A team may choose unclean elections knowingly, and a job that was unhealthy
for good would teach them to ignore `status`.
