# What grows with the fleet

**Problem.** Nothing had run on more than a dozen workers, and a run on a thousand machines can be afforded about once. So we read the code for
whatever grows with the fleet, simulated 1,000 workers, and then ran 1,000 real ones as threads of four JVMs, with real Kafka and TCP, on ten
shared cores. That last is a throwaway program and far short of cores, which is what made it useful. [The record of the runs](../runs/earlier-scale.md) has the figures.

The simulator passed at the first try. It charges nothing for computing and has no Kafka client, so it could see neither of the two real faults.

## Found by running short of cores
The same command three times, 600 → 960 → 600, once each and with other work on the machine:

| | outcome | fenced for silence |
| --- | --- | --- |
| as it was | collapsed to under 300 workers, and was given up | 2,103 |
| with `MassSilence` | the rescale's order got no answer, and the run was given up | 350 |
| and asking only for members | finished, with every answer right | 191 |

- **A metadata storm.** A worker with a call stalled for 500 ms asked for every partition's leader, four times a second. Slow brokers stall
  everybody, so each sent 37 MB/s of metadata, took in 1 MB/s, and stayed slow. A stalled worker now asks only who the cluster's members are, and
  for the leaders when that changes. Brokers then sent 2 to 4 MB/s. We had seen the risk by reading, and guessed that spacing requests by their
  size would do. The first two runs had that.
- **Fencing fed on itself.** Each failover loaded the survivors until they missed their heartbeats too. Now each twentieth of the fleet (16 at
  least) that has just been fenced for silence adds one timeout for the rest, up to six. A closed connection is still acted on at once. The
  price: when a third of the fleet loses power, the last of it is fenced after 10.5 s and not 1.5.

## Found by reading
- **First packets.** A new owner connected to its source only on hearing of the flip, and to its brokers with its first request. Where a first
  packet is slow, events would wait for it. A rescale is now held, for 3 s at most, while each new owner makes a round trip to its sources and brokers,
  and the layout that they prepared for is the one used. It takes 50 to 400 ms here with up to 56 workers. Keeping every worker connected to every other would have cost no
  time, but grows with the fleet. A failover does not wait.
- **Trims** went to a broker one at a time, each waiting for the followers' next fetch, in a queue with a 2.5 s deadline and always in the same
  order. The last journals of a large fleet might never have been trimmed. They now share a request.
- **Admissions** had no bound, and share a connection with the controller's other questions to Kafka. Now 64 are under way at most.
- **An idle connection** was given up if one keep-alive probe took over a second. It now has four, and is probed every 15 s.
- **A spare** sampled random partitions, and so kept connections to every broker.
- **The benchmark** had every shard ask for the status up to twenty times a second and for all brokers' log sizes, and needed a guessed start time.

Left as they are: the journal topic doubles when it runs out, so 960 workers have 1,024 partitions; and the controller walks all members and
epochs on each tick, which is part of its quarter of a core.

## Sizing the brokers
We expected bytes to be the limit. It is batches: 20,000 events/s on 16 partitions cost the brokers 1.6 to 2.5 cores, and 400,000 on 48 cost 2.9.
So the large runs commit every 50 to 100 ms and have as few partitions as the peak has workers, or fewer. Having brokers recompress with zstd at level 1
took a broker's intake from 9.2 to 6.3 MB/s and its output from 8.1 to 3.9, for a third more processor time, which pays where the network is tunnelled.

## The sender that could not keep up
With 40 million keys, 3 million events/s was not held, and at 2 million the steady p99 was 4.1 s. We blamed starved brokers, and looked for something that many keys cost.
One worker's share on one core took a fifth of it, so there was no such thing. The waits of each partition told the rest:

- Half the partitions were well. The worst came in groups that lagged alike, to a tenth of a second (32, 152, 192 and 232 at 13 s), on different workers whose machines were 12 to 30% busy.
  Each group was one sender's: its numbers are 40 apart, and there were 40 lanes.
- A stock producer puts one batch for each partition in a request, and ours kept one request in flight with batches of 64 KB. That is 1,150 events a round trip, and a partition needed 9,375
  a second. Any broker that took over 120 ms built a queue in the sender, which "sender lag" does not see.
- The 4.1 s was that queue draining. `--settle` judges and drains only the first shard, so the others carried their backlog into the steady stretch. That is still so.

Behind a proxy that made the round trip 150 ms, two partitions took 14,900 of 18,750 events/s, as the sum predicts, and waits grew to 16 s. With batches of 512 KB they took all, and
waits stayed level. The round trips on the old cluster were not recorded, so that they were this long is inferred. The next cluster held the rate, but its hosts were also quiet.

The first ladder had the same fault. Its shards would not merge, not for the pauses between sizes as we thought, but because a shard with a full backlog sends nothing for a second.

## Moves that read from the store
They were nearly all in shrinks, and ten times as many at 960 workers, where every partition is cut. A join makes one layer again of a run that a split had parted. Each old owner has only
its own part, so each declined the whole, and the store was next in line. `RunCopy` now copies such a layer in parts, cut at its predecessors' bounds. Four partitions on
2 → 7 → 2 workers read 571 pieces from the store before, and none after. That does not explain the 258 of one grow on starved machines. A source that timed out would, and is now logged.

## The controller in a shrink
A profile with 960 workers as threads: a third of its time is the network thread, a quarter was the optimizing compiler, and the engine's share is flat. It now compiles as a worker does, once
and with less inlining, which took the compiler to 8%; and it no longer walks the fleet for each dismissed worker. One run each, on four crowded cores, is too little to show a gain in all:

| cores | steady on 600 | grow | shrink |
| --- | --- | --- | --- |
| the usual compiler settings (99 starved workers were fenced) | 0.19 | 0.14 | 0.24 |
| compiling once | 0.22 | 0.19 | 0.20 |
| no optimizing compiler | 0.25 | 0.20 | 0.22 |

## The controller in a shrink under load
That measurement had no load and no S3, and it misled us. [bench/crowd](../../bench/crowd/README.md) has both, and showed that the controller had not become cheaper:
its shrink cost as much as in the build that missed the target, and steadily it cost more. [The record of the runs](../runs/earlier-scale.md#the-controller-under-a-thousand-workers)
has the runs. Profiles found these, and together the changes halved the shrink. They were not timed one by one.

| found | cost | now |
| --- | --- | --- |
| After a rescale, many runs became garbage together, and each was deleted by its own request, through code in the AWS SDK that had yet to be compiled. | up to half a core for 5 s, and the compilers a quarter | `Store.deleteAll`, 256 to a request; one by one if the server refuses that |
| Schemas were compared for each member, at every join, status and tick. | a quarter of the Java samples while workers joined, and a tenth afterwards | `SchemaIndex` judges each schema once |
| Under "compile once", decoding allocated each record through a native call. We take it that allowing no traps turns that intrinsic off. | 7% of all its time | controllers keep the smaller inlining and have the usual traps |
| A young generation of 25 MB was collected every second, and each time the fleet's reports were copied. | 0.02 to 0.05 cores | half of a heap of at least 256 MB |
| Each heartbeat's answer woke the network thread. | not measured apart | answers leave together, each tick |

The deletions are the likeliest cause of the 0.54 on separate machines, but no profile was taken there.

Two other settings of the compiler were no better. They are only options, so there is no commit. One run each:

| cores | steady | grow | shrink |
| --- | --- | --- | --- |
| as chosen | 0.15 | 0.24 | 0.33 |
| optimizing only code that is ten times as hot | 0.19 | 0.31 | 0.29 |
| no optimizing compiler | 0.22 | 0.31 | 0.32 |

What is left is flat: a third is the engine, a quarter the network thread, mostly in the kernel, and in a rescale a quarter the compilers.
