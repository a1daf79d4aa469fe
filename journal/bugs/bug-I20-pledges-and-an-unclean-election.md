# I20. Pledges left out a replica that an unclean election could choose

**Fixed.** Rank 3, wrong answer.

## How it showed
It was found by a reviewer who read the fix of [I4](bug-I4-slow-disks-close-brokers.md). A leader that is cut off from the quorum goes on answering while the others pledge. If an unclean election chose a broker that it did not ask,
that would bring back the repeats of [E4](bug-E4-deposed-broker-makes-a-producer-repeat.md). It was not run on real brokers.

## Cause
A fenced broker was asked only if Kafka counted its replica as complete.

## Fix
Every replica of a broker's partitions must pledge. That costs availability: while one of them is down, only the lease counts, so disks that are too slow for it then stop the broker as they did before I4.

It does not cover an operator who moves a cut-off leader's partition to a broker that this leader knows as fenced or not at all, and then elects that one uncleanly.

## Test
`PledgesTest.aReplicaThatIsOutOfSyncIsAskedTooSinceAnUncleanElectionCanChooseIt` fails without the fix.

## Attacked
Somebody who did not write the fix has only read it, and found no fault. The replicas include all that used to be asked, so the pledges hold in no case in which they did not before.
Replicas that a reassignment adds are asked once the leader has heard of it, and a broker holds back an unclean election for its pledge as it does any other.
The cost lasts for as long as a dead broker is a replica, so one that is gone for good must have its partitions reassigned.
