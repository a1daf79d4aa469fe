# A Kafka voter with an empty disk

**Problem.** `tidewater broker` gave Kafka a fixed list of voters, which knows them only by number. One that came back with an empty
disk voted at once, and so could elect a voter that lacked confirmed changes to topics and their in-sync replicas.

**Choice.** Kafka's dynamic quorum (KIP-853) ties a vote to an id that is drawn when a disk is formatted. With auto-join, a new
disk takes its predecessor's place once it has caught up. What Kafka leaves open is who founds the quorum, since a first start
and a lost disk look alike from the inside.

- A flag for the first start would found a second cluster the day that a script passes it again.
- Disk ids derived from node numbers would be the fixed list over again.
- So an empty voter asks the others (`RollCall`). It joins if another leads. The lowest founds a quorum only if *all* the others
  say that they are empty. The commands are unchanged, but a new cluster now waits for all its voters.

**A bug on the way.** The first version joined as soon as another voter ran Kafka, and `EmptiedVoterIT` killed it: told by a
follower that it was the leader, Kafka halted with "inconsistent with current leader". The fixed list had the same
crash. An empty voter now stays out until somebody else leads.

**And a hazard that it widened.** The founder serves for a few seconds before the others. A controller that started then would have
made the job's topics with one replica, since it counted the brokers that were up. It now also heeds the cluster's
`default.replication.factor`, and waits.

**An old disk cannot be mended this way.** It has the right id, and neither it nor the leader keeps a record of how much it once
had. Drawing a new id at every start would catch it, but only a leader can give an id a vote: after a power cut to two of three
voters there would never be one again. [A later change](../bugs/bug-B2-old-broker-disk.md) deals with old disks in another way,
and [another](../bugs/bug-B1-emptied-last-leader.md) with an emptied broker's partitions.
