# B1. A broker with an empty disk became the leader, and the others erased their records

**Fixed.** Rank 1, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who checked the promises on real processes under faults.
One of three `tidewater broker`s was out of sync. The other two crashed, and one of them came back with an empty disk. In some runs every partition
then stayed without a leader. After one more restart the emptied broker led them all, and the intact one truncated its logs to offset 0.

## Cause
This is from the sources of Kafka 4.4. A broker that registers after a crash is taken out of the in-sync and the eligible replicas (`handleBrokerShutdown`). When both sets are empty,
`PartitionChangeBuilder.canElectLastKnownLeader` elects the last leader, even with unclean elections off. It was a race only in who is fenced last, and so is the last leader.
The first start can elect nobody while the partition is still assigned to the id of the lost disk, and nothing holds an election when that is corrected. The roll call guarded only the vote in the quorum.

The order can be forced. Keep one replica behind with a replication throttle, crash the second, wait until the leader alone is in sync, and then crash the leader.

## Fix
A node whose disk is [not proven](bug-B2-old-broker-disk.md) starts only its part in the quorum at first. It waits for metadata that is newer than its start, and in which it is fenced.
For each partition that has no leader and that Kafka could give to it, it hears from every other replica, and copies the log that goes furthest, by leader epoch and then by offset (`Leaderless`).
Then its broker starts, and it asks for the election that Kafka leaves out. What it replaces is set aside, and never deleted.

Steering the election was the other way. But `ElectLeaders` cannot name a replica, and the last leader wins even an unclean election once it is up. Making the last leader's log
the best one needs no help from Kafka. The other brokers call the waiting one, on a port that its Kafka has not opened yet, so there is no new port (`Witness`).

`--give-up ID` ends the wait for a broker. The others then all catch up, and the first of them in a partition's order asks for an unclean election if Kafka is waiting only for that broker.

**Cost.** Such a start waits for all replicas of those partitions, and copies whole logs. Each broker calls the others' controller ports twice a second.
`KafkaNode` reads two private fields of Kafka's server, and `QuorumLog` uses its internal classes, so a new version of Kafka may need changes there.

**Not covered.** Kafka 3.9, a cluster with one voter, and a Kafka that is not `tidewater broker`. [The documents](../../docs/brokers.md#your-own-kafka) give its operators the rule.

## Test
`StaleDiskIT.anEmptiedLastLeaderCopiesTheBestLogBeforeItLeads` forces the order. Without the fix all ten acknowledged records are gone.
`aClusterThatIsRebootedFindsTheOldDiskOfItsLastLeader` does the same with an old disk, and loses records without the fix. `theOthersGoOnWithAllThatTheyHaveOnceTheLastLeaderIsGivenUp` covers the option, and `LogEndTest` the comparison.
The first reproduction, run again, kept all 6,000 records and needed no second restart.

A storm of brokers alone was run by hand, with three of them, and with a fourth that has no vote. In each of 22 rounds one broker fell behind, the others crashed, and one came back with an empty or an old disk,
often while every other disk was a copy too. No acknowledged record was missing, and all replicas were in sync within 11 s of the last start.

## Attacked
These were run on real brokers, and every acknowledged record was kept: a broker that was killed three times in the middle of copying 300 MB; two emptied disks among five voters; and two emptied disks among three.
In the last case the two wait for ever, until one is restarted with `--give-up` and the other's id. The message and the documents now say so.

Two things did not hold: [a log that is deleted by hand](bug-D1-log-deleted-by-hand.md), and [a torn segment before the last](bug-D3-torn-earlier-segment.md).

A stranger who listens on the controller port of a broker that is down is called by the others, and was given a partition's records for its topic id. That is [Z1](bug-Z1-stranger-copies-a-log.md).
A cluster of `up --secrets` is not exposed, since its Kafka is a single node and has no witness.
