# Faults on separate machines

On one machine `kill -9` spares the page cache, and there is only one clock. So someone who had written none of the system
ran it on virtual machines whose power could be cut, which drops every write that was not synced, and checked it from a machine that
was never broken:

    ./tidewater chaos --bootstrap B1,B2,B3 --url C1,C2,C3 --max-workers 6 --duration 480s --rate 2000 --meters 4000 --reads 400

Each process had a machine: three brokers (2 cores), three controllers (2), seven workers (3; six in run 3) and S3Proxy (4),
started by [bench/machines/start](../../bench/machines/start) with the small settings of the chaos cluster, and with assertions on.
A loop restarted whatever exited. These were the first runs; [those before release 0.1](#before-release-01) follow.

| | run 1 | run 2 | run 3 | lone broker |
| --- | ---: | ---: | ---: | ---: |
| engine at commit | ed93874 | fb12fdd | 3f77530 | ed93874 |
| seconds of faults; events a second | 340; 1,000 | 480; 2,000 | 300; 2,000 | 240; 1,000 |
| power cuts: one worker | 6 | 2 | 6 | |
| all workers | 1 | 1 | 6 | |
| one controller | 1 | 5 | 1 | |
| all controllers | 1 | | 3 | |
| one broker | 5 | 1 | 3 | |
| everything | | | | 3 |
| partitions (of which one-way) | 8 (2) | 21 (17) | 6 (1) | |
| pauses | 4 | 11 | 3 | |
| machines replaced by empty ones | | a worker, a broker | | |
| times that clocks were set | 10 | over 500 | | |
| rescales; repartitions | 86; 28 | 156; 39 | 78; 20 | 46; 15 |
| sends acknowledged | 352,069 | 984,710 | 620,397 | 243,912 |
| reads answered; not answered | 56,402; 3,736 | 149,999; 8,327 | 71,052; 11,028 | 8,717; 46,696 |
| P1 to P5, and P7 for the journal | **held** | **held** | **held** | **held** |

In runs 1 to 3 the logs show no crash: only released workers exited.

- **Run 1** overlapped faults in pairs, and cut off two workers and a broker before their power went, so that their peers heard
  nothing. Clocks jumped by 5 minutes to 3 hours, both ways. Returning brokers had to fetch their journals anew.
- **Run 2** drew its faults at random, one at a time. Meanwhile every worker and controller set its clock every 3 to 14 s,
  to between a day behind and 50 minutes ahead. Workers' packets were delayed by 2 ms, and 0.5% were lost, 1% doubled and 1%
  reordered (not the replaced worker's, and so too in run 3).
- **Run 3** cut power during other faults: of all workers while the store was paused, while Kafka's answers were lost, and while
  every broker was paused; of all workers, all controllers and a broker within two seconds; and of brokers, a worker and a controller during
  splits that ran through brokers, controllers and workers alike.
- **The lone broker** is `tidewater up` on one machine, with its flushing broker and a directory store. After each cut, `up`
  had the job running again in 22 to 24 s. 6,081 sends timed out with no verdict, which the checker allows either way. It could reach
  only the broker and the controller, so its reads at workers count as not answered.

## What we learnt
- **A clock over an hour ahead stops a node.** Kafka 4 refuses such records. With every worker three hours ahead, the status said
  so, and the controller fenced them in turn, to no avail. With every controller two hours ahead, no command was answered.
  Both ended as soon as the clocks were right. Nodes now [stamp by the brokers' clocks](../decisions/forgotten-producers.md); these runs came before that.
- **A wrong guess.** Kafka's `NetworkClient` times its redials by the time of day, so we expected a clock that was set back to keep a node
  from its brokers for as long. It did not. Our own deadline, on a steady clock, closes such a connection.

## Not tested
The store never lost power, because S3Proxy may not sync. Replicated brokers lost it one at a time: they do not flush, so
Kafka promises nothing if all that are in sync lose it together. Brokers' clocks were left alone. From outside, the checker cannot see P6,
nor the growth of disks, store and memory. These runs came before the fix to
[a deposed controller's crash](../bugs/bugs-found-by-the-simulator.md), which none of them met.

## Before release 0.1
By another tester who wrote none of the code, to a plan that a third had written. Twelve machines: the checker (4 cores), S3Proxy (2), three brokers (2),
two controllers (1) and five workers (2), with the same small settings and assertions. Faults followed a fixed list, and some overlapped. These are all the runs that were made.

| | run 4 | run 5 | run 6 | run 7 | lone broker |
| --- | ---: | ---: | ---: | ---: | ---: |
| engine at commit | 0518723 | 0518723 | dcf5515 | dcf5515 | 0518723 |
| job | metering | shop, with TLS | metering | shop, with TLS | metering |
| seconds of faults; events a second | 585; 2,000 | 465; 500 | 585; 2,000 | 465; 500 | 240; 1,000 |
| power cuts: one worker | 1 | 1 | 1 | 1 | |
| all workers (back with old disks; with empty ones) | 4 (1; 1) | 2 (1; 1) | 4 (1; 1) | 2 (1; 1) | |
| all controllers | 2 | 1 | 2 | 1 | |
| one broker | 3 | 2 | 3 | 2 | |
| the store | 1 | 1 | 1 | 1 | |
| everything | | | | | 4 |
| partitions (of which one-way) | 5 (2) | 3 (1) | 5 (2) | 3 (1) | |
| pauses | 4 | 3 | 4 | 3 | |
| machines replaced by empty ones | a worker, a broker | a worker | a worker, a broker | a worker | |
| times that the job's clocks were set | 4 | 4 | 4 | 4 | |
| rescales; repartitions | 169; 48 | 101; 41 | 140; 47 | 146; 31 | 44; 9 |
| sends acknowledged | 1,197,827 | 237,148 | 1,192,660 | 238,248 | 256,686 |
| reads answered; not answered | 175,847; 13,302 | 77,004; 6,765 | 175,101; 12,614 | 79,096; 6,875 | 26,797; 20,360 |
| caught up after the storm | 0.1 s | 5.0 s | 0.1 s | 6.3 s | 0.1 s |
| verdict | **passed** | **passed** | **passed** | **passed** | **failed P1**: see below |

All check P1 to P5, P12, and P7 for the journal; the shop runs also P9 to P11 and P13. In runs 4 to 7 no node crashed, and no worker or controller logged an error.
The logs of replaced machines went with them, but their exit codes were read first.

- **Run 4** drew clocks from a day behind to three hours ahead. For 45 s, workers' packets were delayed, lost, doubled and reordered as in run 2.
- **Run 5** upgraded every node by SIGTERM during a pause and a partition, and completed 51 savepoints. Clocks were up to 50 minutes behind.
  Two workers exited with 143 and not 0: one was still starting, and one had no worker left to take its ranges.
- **Runs 6 and 7** have the same two lists, with new seeds, after [the last fix to the engine](../bugs/bugs-found-by-the-simulator.md#against-0518723).
  In run 7 too, two workers exited with 143 on SIGTERM.
- The store's cut only killed its process: its objects were on a disk that keeps everything. The other limits under [Not tested](#not-tested) still stand.

### The lone broker lost nothing, but took 13 sends twice
After each cut, `up` had the job running in 28 to 32 s. Every acknowledged send was in the input at its offset, and the job applied each
record of the input once. But the input held 13 sends twice, so they counted twice, and P1's check objected to each. The run was not repeated,
and the check is unchanged. The cause is now among [the caveats](../../docs/guarantees.md#caveats).

The broker wrote two batches of the checker's stock, idempotent producer just before the third cut, and acknowledged neither. Its segment has them
at offsets 36164 and 36171 under the producer's epoch 0, and again at 36177 and 36184 under epoch 1. No send had timed out.

**A broker that has restarted remembers only a producer's last batch**, not its last five. We sent three batches by hand to a Kafka 4.4.0 with no job, and
resent the last two: both were recognised. After `kill -9` the last still was, and the one before it got `OUT_OF_ORDER_SEQUENCE_NUMBER`.
The segment shows what Java's producer does then: it takes a new epoch, and sends all that is unacknowledged again. A sender with
`max.in.flight.requests.per.connection=1` should be safe, which we did not test. Tidewater's outputs have one request in flight, and search
the partition on that error; none was repeated.

As a control, `up --unflushed` got the same four cuts on another machine. It lost what it had acknowledged, as its documentation warns:
207,463 sends were acknowledged at an offset that an earlier one had been given. So the cuts do drop unsynced writes. The checker was stopped there before it gave a verdict.
