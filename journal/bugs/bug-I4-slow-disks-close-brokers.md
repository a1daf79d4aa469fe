# I4. Slow disks keep a cluster of `tidewater broker` from serving

**Fixed.** Rank 2, outage.

## How it showed
It was found by a reviewer, in an attack on [E4](bug-E4-deposed-broker-makes-a-producer-repeat.md), on three real brokers with a library that delays each `fsync`. A producer had 8 s to write to each of six partitions. Each cell is one run, and counts the writes that succeeded.

| delay | as shipped | with a session of 9 s | with Kafka's own principal builder |
| --- | --- | --- | --- |
| 50 ms on all | 6 | 6 | not run |
| 100 ms on all | 3 | 6 | not run |
| 200 ms on all | 0 | 6 | 6 |
| 500 ms on all | 0 | 0 | 6 |
| 600 ms on one | 6 or 3, by which broker | not run | 6 |

All served again by themselves when the delay ended.

## Cause
The `Lease` counts from the start of two rounds of commits in the quorum's log, and each commit waits for several flushes. It has gaps once a round takes 0.9 s, and is never held from 1.35 s.
The broker's heartbeats still arrive, so Kafka leaves it the leader of its partitions.

## Fix
No proof that comes from the quorum's leader will do. In Kafka's source the answer to a heartbeat waits until all that is pending has been committed, so it needs the same flushes. A leader that has been deposed
unknown to itself answers too, and a paused node wakes as just such a leader, with its own broker to ask it. And with a delay of 350 ms we found the quorum without any leader for most of the time.

What E4 needs is only that nobody has succeeded this broker. So a broker whose lease is half gone asks those who could: the unfenced brokers, and all the replicas of its partitions.
It names the offset of the metadata that it has applied. A `Pledger` answers only if its broker has been elected to nothing beyond that offset. It then holds back, for a second, any update that elects its broker.
The gate is open while the broker has its lease, or the `Pledges` of them all, each counted from the asking. None of this touches a disk.

The table was made again, with a delay of 1 s added. Each cell is one run, and the three cells of the last row are the three brokers.

| delay | before | with pledges |
| --- | --- | --- |
| 50 ms on all | 6 | 6 |
| 100 ms on all | 4 | 6 |
| 200 ms on all | 0 | 6 |
| 500 ms on all | 0 | 6 |
| 1 s on all | 0 | 6 |
| 600 ms on one | 6, 3, 6 | 6, 6, 6 |

**What it cost.** Brokers have a new exchange, over UDP on the number of their clients' port, which `--peer-secret` signs. An election comes up to a second later if a broker has just asked, which no broker does while the quorum commits quickly.
Without a secret, a stranger can cause that delay too, once for each election. Where UDP is blocked, or another broker is of an earlier build, only the lease counts, as before.

A broker that is down gives no pledge. The others then wait for the quorum, as E4 means them to, since they cannot tell it from a successor.

## Test
`DeposedLeaderIT.brokersThatNobodyHasDeposedServeHoweverSlowlyTheQuorumCommits` has every commit linger for 1.5 s, and without pledges its broker never serves. It replaces the expected failure in `LeaseTest`, which asked of the lease alone what the lease cannot safely give.
`PledgesTest` has the rules. E4's own test now cuts a broker from the quorum while its questions still get through, and passes. So did the trap `old-voter`, seed 9304.

## Attacked
[E4](bug-E4-deposed-broker-makes-a-producer-repeat.md) was staged eight times on three real voters, twice each with 120, 200, 300 and 600 ms added to every `fsync`. A partition's leader was paused, its successor took two batches, and the old leader was woken
with the second waiting in its socket. In half of the rounds the other two were paused as it woke. It never called a batch out of order, in about 500 tries a round.

In five rounds, one at 200 ms and all from 300 ms, no successor took a write within 20 s, and the delay was lifted for the election. Pledges keep a slow cluster serving, but a failover still needs the quorum.

At first a fenced replica was asked only if it was in sync, which is [I20](bug-I20-pledges-and-an-unclean-election.md).
