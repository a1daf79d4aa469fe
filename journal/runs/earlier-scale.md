# Scale, in builds before release 0.1

Tidewater is designed for a made-up electricity company, which these pages call Kestrel. Its metering job has 40 million meters, 2 TB of state and
3 million events a second, on 200 workers that grow to 320 each evening. A rescale should add under 500 ms to p99 (*the promise*), and if possible under 100 (*the aim*).
We could not run all that at once, so runs have either **many keys** (40 million meters with a short history) or **deep state** (400,000 with a full one): about 20 GB.
They are of builds before release 0.1. [The manual](../../docs/scale.md) has the present figures.

This page keeps what was **measured** apart from what is **calculated**. [The journal](../decisions/scale.md) has what broke on the way, and
[bench/README.md](../../bench/README.md#what-the-figures-mean) defines the figures: *control*, for one, is the added p99 of a stretch with no rescale.

## Measured on separate machines
With [bench/machines](../../bench/machines/README.md), and every answer checked and right. Workers have 1 core and 4 GiB, and there are 320 partitions, 8 S3 servers and two
controllers. The machines are virtual, share their hosts, and tunnel their network on their own cores. Not the defaults: `failure-timeout=3s`, `commit-interval=50ms`,
senders (the load generator's machines) that linger 40 ms, and brokers that recompress with zstd. There were two clusters, and **their figures cannot be compared**:

- **A**, busy hosts: 24 brokers of 4 cores and 10 senders of 8. Some brokers spent up to half their time waiting for their host. Runs were shortened.
- **B**, quiet and faster hosts, commit `16f4f81`: 24 brokers of 6 cores with their logs in memory, and 16 senders of 6. Runs were of full length.

| run | cluster | events/s | added p99, grow / shrink, ms | control, ms | steady p99, ms | longest, s | shares carried, s | took, s | answers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40 million keys, 200 → 320 → 200 | B | 3 million | **286 / 22** | 15 | 101 | 0.8 | 0.5 / 0.4 | 4.7 / 4.2 | 565 million |
| the same again, with 22 brokers | B | 3 million | **43 / 27** | 2 | 104 | 0.6 | 0.7 / 0.7 | 6.2 / 5.0 | 565 million |
| the same, earlier, with a fault in the sender | A | **2 million** | void | | **4,149** | 8.9 | 2.0 / 2.0 | 26 / 18 | 429 million |
| deep state, 200 → 320 → 200 (`546900c`) | A | 3 million | **227 / 17** | | 399 | 1.5 | 1.7 / 1.4 | 16 / 11 | 389 million |
| deep state, 600 → 960 → 600 on 1,000 machines (`8739297`) | like A | 3 million | **381 / 222** | | 301 | 1.1 | 3.4 / 2.2 | 8 / 9 | 374 million |

A figure should be the median of three runs, and no row has three.

### Many keys
![p99 over time with 40 million keys, the worse of two runs](charts/scale-keys.svg)

- **Both runs keep the promise, and one meets the aim** of 100 ms. The 286 ms came 22 s after the last byte had moved, on a tenth to a quarter of the partitions, whose
  workers were nearly idle. We have not found its cause. Each warm-up had a stall too, of 3.0 and 1.1 s.
- Steadily, all workers together used 15 to 18 cores, the brokers 25 to 28, the senders 28 and the controller 0.2 to 0.3. Brokers stored 109 bytes an event.
- Each plan moved 37.5% of the keys, the minimum. That was 8.5 to 8.8 GB of state, and 14 to 16 GB sent, which counts the working set too.
  No move read from the store, and no healthy worker was fenced.
- **The earlier miss was the load generator's limit, met because some brokers were slow.** It could send a partition only 64 KB for each round trip to its broker.
  [The journal](../decisions/scale.md#the-sender-that-could-not-keep-up) has the evidence. The mended sender has not been run on hosts as busy as A's.

### Deep state
![p99 over time, deep state](charts/scale-deep.svg)

- **It keeps the promise and misses the aim.** Workers used 28 cores in all, brokers 36 and the controller 0.4. Brokers' machines were 65% busy.
- The grow moved 7.5 GB in 133 ranges. A worker had 83 connections at 200 workers and 91 at 320, at the median. No healthy worker was fenced.
- Its shrink read 790 pieces from the store though nothing had failed, and the shrink from 960 read 8,200. That is [mended](../decisions/scale.md#moves-that-read-from-the-store).

### A thousand machines
964 workers, of which eight had 4 cores; 22 brokers with their logs in memory; commits every 100 ms. Four machines that had waited most for their hosts as brokers were made
workers. The workers joined within 31 s of each other, and none was fenced. The controller used 0.31 cores steadily, 0.38 growing and **0.54** shrinking, against a target of half a core.
Its plans were of 7.9 and 8.7 GB, but bytes [cannot be held against the minimum](../decisions/placement.md#a-plan-is-measured-in-keys); that build did not log the share of keys.

The controller has been [made cheaper since](#the-controller-under-a-thousand-workers), but **that shrink has not been repeated on separate machines**. Two tries on cluster B, with three workers to a machine, were given up before
live traffic, with no verdict: each time a broker's machine lost its links to dozens of workers' machines. In the first the job did not start in four minutes, while the controller
fenced 90 workers that could not commit, one at a time. With 960 workers joined it used 0.20 to 0.26 cores, after 0.45 to 0.54 in its first half minute.

![p99 over time on a thousand machines](charts/scale-960.svg)

### Faults at 320 workers
At 3 million events/s, commit `8739297`, with the brokers' logs in memory. All 485 million answers were right. With no fault, a partition's longest wait in 20 s
was 0.3 s at the median and 0.9 s at worst.

| what happened | partitions | longest wait, median / worst partition, s |
| --- | --- | --- |
| in 200 → 320, ten old owners killed and their disks lost | 21 | 2.5 / **10.3** |
| at the same time, ten paused for 10 s | 21 | 4.6 / 10.0 |
| and ten cut off from all workers for 15 s | 24 | 2.4 / 10.3 |
| the partitions that none of those touched | 256 | 0.4 / 1.2 |
| 320 → 260, and 320 again half a second later | all | 0.4 / 1.8 |
| in 320 → 200, the leading controller and a broker killed | all | 0.7 / 7.6 |

Only the twenty that were killed or paused were fenced.

![p99 over time, with faults](charts/scale-faults.svg)

### Throughput
`bench ladder` on cluster B, once, with 400,000 meters of short history: 15 s at 15,000 events/s a worker, and then 15 s with a backlog. All 2.5 billion answers were right.

| workers | held, events/s | p99, ms | a worker's cores | draining, events/s | for each worker | machines busy while draining: workers / senders / brokers |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 150,000 | 261 | 0.14 | 2.8 million | 275,000 | **88%** / 14% / 22% |
| 40 | 600,000 | 102 | 0.08 | 21.2 million | 531,000 | **91%** / 51% / 46% |
| 160 | 2.4 million | 100 | 0.06 | 42.2 million | 263,000 | 35% / **95%** / 61% |
| 320 | 4.8 million | 101 | 0.06 | 41.8 million | 131,000 | 20% / **95%** / 63% |

- At Kestrel's rate for each worker, latency and a worker's cost do not grow with the fleet.
- **Draining is not linear beyond 40 workers, and the limit is the senders**, whose 96 cores also check every answer. They stop at 42 million events/s with the workers mostly idle.
  So 160 workers reach 96% of sixteen times the rate of 10, and 320 only 48% of thirty-two times. What the engine could do at those sizes is not shown.
- The rows flatter the larger fleets: the meters are the same throughout, so a worker has fewer, and one result covers more events. A worker sent 127 bytes an event at 10 workers, and 54 at 40.
- Its shrinks moved 52.9% of the keys (320 → 160), 75.2% and 74.7%, where an even load needs 50, 75 and 75. The first is **over the limit** of 2%. The planner
  [probably took changes since the last snapshot for state](../decisions/placement.md#the-shrink-that-moved-529). That is mended, but has not been run on a cluster again.
- An earlier ladder on cluster A, with the sender's fault, drained 1.1, 7.4, 8.8 and 7.9 million events/s, and held the same rates with a p99 of 193, 226, 504 (not held) and 497 ms.

## Measured in the simulator
`./tidewater simulate --fleet 960` runs the shipped engine with its default settings, 960 partitions and every checker. Computing takes no
simulated time and the state is tiny, so the counts mean something and the seconds do not. They are from `92bdb31`. `FleetSimulationTest` compares 24 workers with 192.

```
                              | controllers, a second                         | a worker, a second
stage                 seconds | messages      kB  Kafka calls  appends     kB | messages  Kafka calls  most peers
1000 join                 1.6 |     2633     147         1932     28.8   34.6 |      8.5          0.6           2
start on 600              0.4 |    11084    1153          122     61.1   74.9 |     10.0         20.0           2
steady on 600            10.0 |     4013     646          148      2.9    1.6 |      5.4         10.4           5
600 → 960                 0.4 |    22029    2527          191     95.5   91.6 |     35.2         30.2           5
steady on 960            10.0 |     4012     558           64      2.9    1.6 |      5.4          9.3           4
lose 10                   0.3 |     3543     748          213     66.7    2.9 |      4.2          6.4           3
960 → 600                 0.6 |    15012    1795         1311    646.6   87.9 |     27.3         15.3           5
half stall                3.8 |     1903     503           75     25.1    3.2 |      4.1         14.8           9
```

Every promise was kept, and no worker was fenced but the ten that were lost and some of those that stalled. A worker's messages, Kafka calls and peers do not grow with the fleet.
Its connections to Kafka follow the brokers that lead its partitions: eight to each at most, and four to every broker of a cluster of up to six.

## Computed by the planner
The shipped planner on the tests' model of a job, for every number of partitions from 201 to 700. `BalanceTest` and `SequenceTest` assert the limits on a sample.
[The journal](../decisions/placement.md) has other sizes, and what is possible at all.

| | limit | 200 → 320 → 200 |
| --- | --- | --- |
| state moved | 2% over the minimum of 37.5% | 1.6% over it at most |
| busiest worker | 15% over the mean | 13.5% at most; about 8% unless more is needed to keep the next limit |
| input read, when partitions outnumber workers | 1.5 times | 1.5 at most, when the workers that joined last leave, as in a `rescale` |
| the same, when any workers leave | 1.5 times | **missed** in 117 of 500, up to 2.08, all with 354 partitions or fewer; `repartition rebalance` mends each |
| time for 1,000 workers and up to 3,200 partitions | 200 ms | 43 to 129 ms for a controller's first plan, and less later; 250 to 270 with 16,000 partitions |

Steps of 10 or 20% miss the limit on reads now and then, up to 1.57, and so do failures, up to 1.67. Sometimes no plan can keep all three limits. Balance then comes first, and movement second.

## Measured on one shared machine
Single runs on cores that other work shared; unless a row says otherwise, ten cores, a network namespace for each process and three replicas. They are good for sizing only.

| | measured | how |
| --- | --- | --- |
| stored by a broker, one replica | 195 bytes an event; 105 if brokers recompress with zstd | 200,000 meters and 15,000 events/s a worker |
| of which input, uncompressed | 57 bytes | the same |
| uploaded to the store | 2.8 MB/s a worker | the same, with short history |
| brokers' processor time | 1.1 cores at 75,000 events/s on 8 partitions; 2.9 at 400,000 on 48 | commits every 50 ms |
| the same, by the batch | 1.0 to 1.3 ms for a batch to one partition, replicas included; its size hardly matters | batches estimated from the intervals |
| load generator and checker | 220,000 events a core-second at 400,000/s; 310,000 at 770,000/s | four lanes |
| 56 worker processes, 35 → 56 → 35 | every answer right, none fenced; added p99 1.6 s with cold JVMs and no warm-up | 24 GB in all |
| 1,000 workers in four JVMs, on real Kafka and TCP | all joined within 11 s; the controller used 0.24 cores steadily and 0.43 in the growth | `failure-timeout=3s` |
| 960 idle workers in four JVMs, on four cores, 600 → 960 → 600 | each plan moved 37.5% of the keys; the controller used 0.19 to 0.22 cores, the shrink included | `failure-timeout=3s`, no load |
| 12 partitions, 8 → 11 → 8 workers, on three cores without namespaces | each plan moved 27.68% of the keys (the minimum is 27.27%), and the input was read 1.33, 1.42 and 1.33 times: all as the planner's model gives; every answer right | 4,000 events/s, one replica; readers counted in `status --ranges` |
| one worker's share of many keys | 13 µs of a worker an event (a spare included), 19 µs of the broker, 198 bytes stored; steady p99 109 ms | 200,000 meters, 15,000 events/s, one core, one replica |

The run of 1,000 was far short of cores: growing to 960 took 50 s, and 203 starved workers were fenced. Every answer was right.

### The controller under a thousand workers
With [bench/crowd](../../bench/crowd/README.md): a controller alone on one core, and 1,000 real workers as threads on four others, over real TCP, Kafka and S3.
They join at once, and the job goes 600 → 960 → 600 at 6,000 events/s. The figures are the controller's cores in each of three runs; the first three rows ran in turn.

| build | `failure-timeout` | steady | grow, first 10 s | shrink, first 10 s | shrink, first 25 s | 1,000 joining, first 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| `8739297`, which used 0.54 on separate machines | 3 s | 0.22, 0.23, 0.22 | 0.44, 0.34, 0.33 | 0.80, 0.67, 0.78 | 0.59, 0.49, 0.53 | 0.77, 0.72, 0.69 |
| `29d0ab0`, before [the last changes](../decisions/scale.md#the-controller-in-a-shrink-under-load) | 3 s | 0.28, 0.29, 0.25 | 0.36, 0.48, 0.35 | 0.75, 0.85, 0.82 | 0.50, 0.49, 0.46 | 0.84, 0.93, 0.79 |
| with them (`04e9c73`, before a rebase) | 3 s | 0.21, 0.19, 0.19 | 0.31, 0.34, 0.32 | **0.39, 0.35, 0.32** | **0.26, 0.23, 0.22** | 0.63, 0.74, 0.68 |
| the same | 1.5 s, the default | 0.25, 0.27, 0.23 | 0.39, 0.36, 0.36 | 0.42, 0.44, 0.35 | 0.29, 0.30, 0.26 | 0.73, 0.67, 0.70 |

- In all twelve runs every answer was right and no healthy worker was fenced. All 1,000 were admitted within 9 s.
- **It is under half a core, except while 1,000 workers join** a controller that has only just started. About half of that is its compilers.
- The old build costs about as much here as it did on separate machines (0.31, 0.38 and 0.54, over whole stretches), but that is **no independent check**:
  it rests on `snapshot-age=10s`, which gives a short run garbage to collect. With the default of 30 s, its one shrink here took 0.30 in the first 10 s.
  And steadily, separate machines cost 1.4 times as much.
- Workers commit once a second and hold a few kB each, the network is loopback, and there is no TLS.

## Calculated: the real fleet
Kestrel's, from the figures above, for 320 partitions, commits every 50 ms and senders that linger 40 ms. None of this has been run at full size.

| | | because |
| --- | --- | --- |
| state | 1.9 TB; 9.5 GB a worker at night, 6 GB at the peak | 134 billion slots of [14.2 bytes](../decisions/run-files.md) |
| a worker's memory | 4 GiB | it is the [one worker's true share](earlier-benchmarks.md) row; the disk needs room for merges too |
| brokers take in | 585 MB/s, and 1.8 GB/s with replicas; 0.95 GB/s with zstd | 195 or 105 bytes an event |
| brokers send | 1.6 GB/s | two replicas, the input 1.4 times, and one reader of the outputs |
| batches | 25,000 a second | 8,000 input, 6,400 journal, 6,400 usage, 4,000 notices |
| brokers | 25 to 33 busy cores: twelve of 8 cores, each taking 150 MB/s | 1.0 to 1.3 ms a batch, and room for a third to fail |
| brokers' disks | 60 GB of journals, and 1.8 TB for each hour of input that is kept | 32 MB to replay and a 32 MB segment a worker, three times |
| a worker's network | 0.9 MB/s of input and 5 MB/s out | 15,000 events/s |
| store, writing | 15 to 45 snapshots a second of two files each, and their merges; at least 560 MB/s | one a range every 10 to 30 s; merging deep history adds more |
| store, reading | none, until a failover: then about 100 MB of values for each lost worker, and a request for each cold page | values come in whole runs |
| moving 750 GB | 90 s at 70 MB/s a worker; 35 MB/s meets the 3 minutes | each of 120 new workers takes 6.25 GB, all at once |
| the network in a move | 4 to 8 GB/s between workers | the same |

The move does not get longer with the fleet, since it is 120 separate transfers. With 5 → 8 workers, the same 6 GB each took
[43 to 49 s](earlier-benchmarks.md).

## Calculated: what breaks first at ten times that
3,200 workers, 3,200 partitions and 30 million events a second, in the order that we expect trouble.

1. **The controller's one thread.** Heartbeats alone grow to 0.8 cores with a 3 s timeout and 1.5 with the default, and each plan stalls it for
   half a second or more. A longer timeout buys a factor of two. After that, ranges would have to be divided among controllers by partition,
   which the protocol allows, since no plan needs to join ranges of different partitions. That is not built.
2. **Kafka's metadata.** A worker uses about six partitions but can ask only about whole topics: 17,000 partitions, 0.7 MB an answer. When a broker
   fails, those that used it ask every 1.7 s, which is up to 1.3 GB/s. Asking with `DescribeTopicPartitions` would end that.
3. **Batches.** 250,000 a second need 250 to 330 broker cores. They follow workers and partitions, not events, so fewer and larger workers or
   a longer commit interval are the cure.
4. **Many failovers at once.** A job that reads cold entries at every event would ask the store for 150,000 pages a second when ten workers are lost, and all of a job's runs share one prefix of names.
   That may be too much for a store at today's size already.
5. **The collector** lists the whole store every 5 s, some 35,000 names by then, and does nothing while any worker has yet to report.
