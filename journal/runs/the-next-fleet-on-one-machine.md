# The next fleet, on one machine

These runs check the aims for [thousands of workers](../decisions/the-leader-of-thousands.md) and for [a wide `keyBy`](../decisions/a-wide-keyby.md).
They ran on 4d68e1e61, or on b45f594d4, which differs in its version. **The machine was overloaded in most of them.** It had 32 cores, and each row gives its load and the share of processor time that its host withheld.
Counts and simulated latencies do not depend on that. Processor times and real latencies do, and are on the high side.

| aim | measured | |
| --- | --- | --- |
| the leader in calm at 2,500 workers: 0.25 cores | 0.36 to 0.40 | **missed** |
| no step over 100 ms in calm | 75 to 95 ms, but up to 163 just after the start | met only once settled |
| a lost zone: 15 s | 13.6 to 14.6 s | met |
| a restart: 15 s | 14.7 to 16.6 s | **missed** in two runs of three |
| no further change of leader in either | one change in each | met |
| other keys' wait when a key turns hot: 3 s | 4.4 to 9.5 s at worst in a run, and once 20 s before a fix | **missed** |
| a key with 45,000 events/s moves, and adds under 500 ms | 37 to 248 ms in five moves | met |
| a shrink of 960 real workers adds under 2 s | not run; one of 96 added 0.3 s | open |
| a lost zone and a restart at 10 GB a worker | not run | open |
| under 10% of journals' bytes leave their zone | not built | **missed** |
| a `keyBy` at 320 workers | all five aims, in the simulator | met there |

## 2,500 simulated workers

    tidewater simulate --fleet 2500 --files 40 --charge --steps PEAK,STEADY,STEADY,RESTART,ZONE --seed N

Seed 1 lost its zone before the restart. Each run took 12 to 15 minutes, and every answer was right.

| seed | load; withheld | calm, cores: first and second 10 s | longest step in those, ms | a lost zone: longest wait; the leader's cores | a restart: the same |
| --- | --- | --- | --- | --- | --- |
| 1 | 100 to 260; 15% | 0.43, 0.36 | 114, 75 | 13.6 s; 0.92 | 16.6 s; 0.53 |
| 2 | 60 to 115; 22% | 0.37, 0.40 | 163, 95 | 13.7 s; 0.91 | 16.2 s; 0.64 |
| 3 | 60 to 115; 22% | 0.38, 0.36 | 91, 89 | 14.6 s; 0.92 | 14.7 s; 0.61 |

In the faults the longest steps took 271 to 704 ms.

**The calm has no single cause.** This is a profile of seed 2's second stretch, with 477 samples in the controllers' steps:

| part | share |
| --- | ---: |
| acting on 13,000 messages a second: reports 14%, pulses 7% | 25% |
| decoding them, nearly half of it the lists of files | 20% |
| building and encoding `status`, once a second | 20% |
| the second's reading of the load | 10% |
| telling who owns a range | 6% |
| ticks | 6% |
| sampling trends | 5% |

The aim needs a third less, and the largest piece that one change could remove is 9%: reports that leave out unchanged lists of files. That changes the protocol, so we changed nothing.
Building `status` on another thread would be the next step. The earlier 0.32 was also taken on a busy machine, so these runs do not show that the leader has got dearer.

**A restart** begins with 3 s in which nothing runs. The leader then works for 9 to 13 s of processor time, while 2,500 terms are closed and 2,600 workers admitted. That work was not profiled again.
It is charged at this machine's speed, so a quiet one may meet the aim. **A lost zone** has little room either: Kafka is away for 10 s of it, and the leader's thread is nearly full.

## Keys that are hot in turn
Five keys each get 60% of 5,000 events/s for 25 s, on six real workers. A call sleeps for 400 µs, but on this machine a worker made only about 1,200 calls a second.
The test fails at a wait of 10 s. Every answer was right in each run.

| build | load at the start; withheld | the other keys' longest wait in each spell, s | |
| --- | --- | --- | --- |
| b45f594d4 | 129; 29% | 4.1, 5.2, 4.1, **20.2**, **11.9** | **failed** |
| | 89; 22% | 4.9, 4.4, 3.2, 2.4, 4.6 | passed |
| | 114; 19% | 6.3, 3.9, 4.5, 4.2, 3.8 | passed |
| with the fix of 5f131d40f | 145; 25% | 9.5, 5.8, 3.5, 3.4, 3.3 | passed |
| | 114; 26% | 4.4, 4.2, 4.1, 3.8, 3.5 | passed |
| | 79; 34% | 3.3, 5.4, 1.9, 2.4, 3.9 | passed |

The failure led to [a second cause of ST2](../bugs/bug-ST2-hot-keys-in-turn.md#a-second-cause). Our first guess was that a cooled key is put back too soon, but that rule already requires an empty backlog.
Two runs of three passed without the fix, so these runs cannot show its gain. A unit test shows the joined range before it, and none after.

What stands in the way of 3 s is the time until the plan, which was 3 to 6 s after a key turned hot. The meters average over several seconds and report once a second. The earlier 1.3 to 2.0 s were not repeated.

## A key with 45,000 events/s

    tidewater bench everyday --traffic zipf:2 --rate 75000 --meters 5000 --import --workers 2 --peak 3 --spares 3 --partitions 8 \
      --warm-up 20s --steady 12s --window 8s --tail 2s --control 30s --bill 500 --avoid-quarter-hour --worker-heap 1g

`status` showed 45,600 events/s in the key's own range. A plan leaves such a key where it is if it can. So in the last stretch of runs 2 and 3 we twice drained its worker, and the logs show that the key moved each time. In run 1 our script missed that stretch.
The figures are the worst second's p99 of all events, of which that key has 61%, less the steady p99. The stretches are short, and the state is only 230 MB.

| run | load; withheld | steady p99 | added when the key moved | added by rescales that left it | longest wait | answers, all right |
| --- | --- | ---: | --- | --- | ---: | ---: |
| 1 | 140; 24% | 266 ms | 248 ms, in the shrink | **522 ms** | 883 ms | 6,526,473 |
| 2 | 70; 39% | 199 ms | 48 and 141 ms | 106 and 112 ms | 361 ms | 5,853,032 |
| 3 | 34; 44% | 172 ms | 202 and 37 ms | 214 and -19 ms | 571 ms | 5,851,658 |

Run 1's grow broke the promise of 500 ms. It moved two thirds of the keys, to give the hot ones room.

## A crowd of real workers
600 → 960 → 600 needs the whole machine. We ran `bench/crowd` with the leader on one core and all else on eleven, which other work used too. There were ten events a second for each of the usual workers, and one commit a second.

| workers | load; withheld | the eleven cores were idle | the run got | its threads that waited for a core | outcome |
| --- | --- | ---: | ---: | ---: | --- |
| 240 → 384 → 240 | 120; 26% | 0.8% in calm, 1.6% in the grow | 3.4 cores | 33 | **No verdict.** p99 was 6 s in calm, the grow took 129 s, and the leader fenced 60 workers that had not left. Our time limit ended the run in the shrink |
| 60 → 96 → 60 | about 30; 30% | 35% in calm, 36% in the shrink | 3.0 to 3.5 cores | 1.5 | The grow added 338 ms and the shrink 305, against 310 with no rescale. Nobody was fenced, and all 51,502 answers were right |

Each is one run. The cores were full in the first, even in calm. With idle cores a shrink cost nothing that we could see, but that fleet is a tenth of the size. So it stays open whether the 7 s that a shrink of 960 workers once added were the job's.

## A `keyBy` at 320 simulated workers

    tidewater simulate --fleet 320 --rekeyed WINDOWS --rate 3000000 --steps USUAL,STEADY,PEAK,USUAL

Every answer was right. The load was 60 to 135, which matters only to the restart, whose controllers are charged.

| | measured | aim | runs |
| --- | --- | --- | --- |
| batches a second at 3 million events | 44,227 and 42,977 | 50,000 | two seconds of one run |
| steady p99 | 194 and 195 ms | 250 | the same |
| added by 200 → 320, at the full rate | 41 ms, to 151 | 150 | one |
| added by 320 → 200 | 19 ms | 150 | one |
| the same at 100,000 events a second | 24 and -4 ms, to 138 | 150 | one |
| batches a second at 160 events, with event time | 4,500, 4,486 and 4,509 | 5,000 | three |
| a restart of 960 workers (`KEYBY`, 4,800 events), longest wait | 9.9, 10.7 and 10.0 s | 20 s | three |

The full rate ran with a heap of 24 GB, in eight minutes. Each rescale took about one simulated second, with next to no state, and workers and brokers compute in no time. So this shows the cost of the protocol alone.
The grow's 192 ms are no more than the steady p99 of 320 workers. In the second of the shrink there were 56,145 batches, which is over the aim for calm.

## Journals that are led in the worker's zone
This was not built. It would need:
1. **The zone of each journal partition's leader.** A worker already tells its zone when it joins. `Admissions` takes the lowest free partition, and would have to choose among those led in that zone. It must also grow the topic when one zone's are used up.
2. **An answer to leaders that move.** A term keeps its partition, and Kafka elects another leader at every restart of a broker. Either the term is replaced, which is a move, or its bytes cross zones until the preferred leader is back.
3. **Room in a lost zone.** Today a ninth of the workers die together with their journal's leader, and then a third would. Each of those terms can be closed only after Kafka's election, and needs the search for lost commits. The leader is at 0.92 cores in that fault, and the worst run was 0.4 s under the aim.
4. **Zones in the simulator's brokers**, and a count of the bytes that cross them. Today it loses every third worker and one broker, with no relation between them.
5. **Plans that prefer ranges whose partitions are led in the zone**, for the outputs' bytes, and a check that the load stays even.

The third is the obstacle, so the leader's work in a lost zone should be cut first.
