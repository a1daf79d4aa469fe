# I4. Slow disks keep a cluster of `tidewater broker` from serving

**Open.** Rank 2, outage. While an `fsync` takes about 100 ms or more on all of several `tidewater broker`s, or 600 ms on one, they close clients' connections as `out of touch with the quorum`, and partitions stay unavailable until the disks are faster. Use faster disks, or start every broker with `--set broker.session.timeout.ms=9000`, which bore 200 ms.

## How it showed
It was found in an attack on [E4](bug-E4-deposed-broker-makes-a-producer-repeat.md), on three real brokers with a library that delays each `fsync`. A producer had 8 s to write to each of six partitions. Each cell is one run, and counts the writes that succeeded.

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
Kafka's default of two empty records a second bore 100 ms, but not 200. Renewing the lease with every update of an unbroken stream bore 200 ms, but not 500.
That was not kept, since a broker whose updates come steadily but late would answer after it had been deposed.
The direction is a proof that needs no flush, such as a heartbeat's answer or a question to the quorum's leader.

## Test
`LeaseTest.itLastsWhileASlowQuorumGoesOnCommitting`.
