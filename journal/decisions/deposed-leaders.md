# A deposed leader that still answers

**Problem.** We cut one broker off from Kafka's controller, but not from clients. Kafka elected new leaders and lost nothing. The old one never heard,
and went on answering from its frozen log. With 0.1.0 on Kafka 4.4:

| | 0.1.0 | now |
| --- | --- | --- |
| records missing from a "complete" savepoint of two stages, of 16,000 | 12,631 | 0 |
| on-time events made late by an idle watermark, of 5,000 | 5,000 | 0 |

**The wrong guess.** We thought that naming the leader epoch in a request made a deposed leader refuse it. That is so only once it has heard of the next
epoch. The simulator shared the belief, since it always asked the true leader.

**Options.**
- *A barrier record, or the offsets that Kafka acknowledged to the paused senders.* A deposed leader cannot acknowledge a write, so either is sound. But we
  cannot write to a user's input, so idle watermarks would need a second mechanism.
- *Ask enough replicas to overlap `min.insync.replicas`.* It needs the topic's settings, which a job may have no right to read. With a minimum of 1 it needs every
  replica, so one dead broker would stop it. A reassignment changes the set that is being counted.
- *Ask Kafka's controller.* Clients usually cannot reach it, and brokers answer for it from their own copies.
- *Ask every replica that the leader believes to be alive.* This is what we do. A successor comes from the in-sync set, and the leader lets only live brokers into that.
  So the successor is asked, and it knows its own epoch. It is the idea of Raft's read index, with Kafka's rule for who can be elected.

Asking only the leader's in-sync set would not do: the leader may have added a replica and been cut off before it saw the change take effect.

| case | what happens |
| --- | --- |
| a follower dies | ends cannot be confirmed until Kafka drops the broker, which is when writes resume too |
| `min.insync.replicas=1` | no difference |
| one replica | there can be no successor, so the leader's word is enough |
| a reassignment | the leader knows a new replica before that can be elected |
| a replica that was down comes back and is elected (Kafka 4's eligible leader replicas) | at least half of the replicas must confirm, so with three replicas and a minimum of two, any write is known to one that is asked |
| an unclean election of a replica that the leader thinks dead, with a minimum of 1 | may go unseen; it loses acknowledged records anyway |

**Safe by default.** `Log.extent` always confirms. The few callers that conclude nothing, such as the lag of a blocked range, say `estimateExtent`.
Reads are unchanged, so a job that never goes idle pays nothing for each record. Questions to one broker share a request.

**Leaving it.** A job with no event time concludes nothing from an end, but it would have stalled with a lag of 0. Routes were refreshed every 30 s, and from the same
broker. Now each question goes to the next broker, and one is asked every second. In a large job that is the short list of members, which a deposed broker drops out of.

**Evidence.** `DeposedLeaderIT` deposes a real broker. The simulator's `DEPOSE_BROKER` keeps a client with the frozen log for up to 30 s, and both old bugs are planted bugs now.
Left to chance, the idle watermark took 634 seeds to catch, and the savepoint had not been caught when we gave up. So the fault is now also aimed at idle partitions and at cuts,
and in half of the cases writers find the new leader at once, as they did in the real run. A seed restores only one of its savepoints, so `InFlightChecker` looks at every cut.
The savepoint bug was then caught at seed 62, and the idle one at 169.
