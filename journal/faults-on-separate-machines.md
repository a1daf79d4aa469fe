# Faults on separate machines

On one machine `kill -9` spares the page cache, and there is only one clock. So someone who had written none of the system
ran it on virtual machines whose power could be cut, which drops every write that was not synced, and checked it from a machine that
was never broken:

    ./tidewater chaos --bootstrap B1,B2,B3 --url C1,C2,C3 --max-workers 6 --duration 480s --rate 2000 --meters 4000 --reads 400

Each process had a machine: three brokers (2 cores), three controllers (2), seven workers (3; six in run 3) and S3Proxy (4),
started by [bench/machines/start](../bench/machines/start) with the small settings of the chaos cluster, and with assertions on.
A loop restarted whatever exited. These are all the runs that were made.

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
  Both ended as soon as the clocks were right. Nodes now [stamp by the brokers' clocks](forgotten-producers.md); these runs came before that.
- **A wrong guess.** Kafka's `NetworkClient` times its redials by the time of day, so we expected a clock that was set back to keep a node
  from its brokers for as long. It did not. Our own deadline, on a steady clock, closes such a connection.

## Not tested
The store never lost power, because S3Proxy may not sync. Replicated brokers lost it one at a time: they do not flush, so
Kafka promises nothing if all that are in sync lose it together. Brokers' clocks were left alone. From outside, the checker cannot see P6,
nor the growth of disks, store and memory. These runs came before the fix to
[a deposed controller's crash](bugs-found-by-the-simulator.md), which none of them met.
