# Benchmarks of builds up to `f82a90be`

[The manual](../../docs/benchmarks.md) has the current figures.

Every figure comes from `./tidewater bench`, with every answer checked; all answers were right.
[bench/README.md](../../bench/README.md) defines the figures and scenarios. Lists give every run, the bad ones too, and pairs are
grow / shrink. *Shortened* runs watch about 20 s of steady traffic and 15 to 20 s of each rescale, where the full ones watch 60 and 30.
All machines are virtual. A single machine's broker does not flush, for any engine. [Scale](earlier-scale.md) has the runs with hundreds of workers.

*Separate machines* means [bench/machines](../../bench/machines): each worker has 2 cores and 4 GiB for everything, page cache included, with three brokers
of 4 cores and snapshots in S3. Their hosts are shared, their network is tunnelled on their own cores, and two of them can differ twofold.

## A job that nobody tuned
The bundled metering job is now written plainly, with one value and one map. **At full size, all twelve rescales kept the promise of 500 ms.** The worst added 349 ms, in a billing run.
This section is the only one about that job. The next two are about other plain jobs, and all later sections are about version 0.1 and its job, which read its own history ahead.

    ./tidewater bench aged --import --meters 1000000 --history 3360 --quarter-hours 20 --each 15s --rounds 3

That ran on separate machines at `637ca33`, with 10 GB a worker and 75,000 events/s, and all 140,180,152 answers were right. It ages the state through twenty quarter hours
on a fast clock, and then repeats each case three times on the same cluster. The brokers had 3 cores. In brackets is [a plain relay's](../../bench/README.md#the-relay) p99 in our worst second.

| | target | round 1 | round 2 | round 3 | by the median |
| --- | --- | --- | --- | --- | --- |
| a quarter hour with no rescale, worst second's p99, ms | 250 | 128 (93) | 275 (78) | 131 (38) | met |
| a quarter hour in a grow / shrink, added p99, ms | 100 | 46 (105) / 30 (73) | 206 (361) / 97 (252) | 92 (151) / 68 (88) | met, narrowly |
| a billing run with no rescale, worst second's p99, ms | 250 | 236 (200) | 203 (177) | 318 (55) | met, narrowly |
| a billing run in a grow / shrink, added p99, ms | 500 | 187 (71) / 349 (74) | 126 (51) / 173 (55) | 150 (52) / 122 (68) | met |
| longest wait after a kill at a quarter hour, s | 3 | 3.29 | 2.95 | 2.36 | met, narrowly |
| last byte moved in a rescale, s | 180 | 42 to 57 | 44 to 56 | 43 to 64 | met |

| | target | measured | |
| --- | --- | --- | --- |
| steady p99, ms | 250 | 94 | met |
| longest wait of any event, outside the kills and the ageing, ms | 2,000 | under 700 | met |
| longest wait in the very first quarter hours, from a cold cache, s | | 10.5 | |
| processor time of a bill over a cold history, ms | 0.5 | 0.66 to 1.18 on five workers | **missed** |
| history through Kafka, profiles a second | 25,000 | 26,600, in a separate run at `b339c3a` | met |

- **This is one cluster.** The history was imported, so it lay in fewer files than a loaded one would. The benchmark's own verdict on the run is "broken", since it counts the waits after the kills.
- **Slower machines may miss the promise in a billing run.** At 750 bills a second the engine's thread is over half busy before a move begins. In the worst shrink, one worker's host was taking a tenth to a fifth of its cores.
  An earlier build added seconds on slower machines, and this one has not been run on those. [The journal](../decisions/two-cores-in-a-move.md) has all the runs, with that earlier build on this cluster too.
- The steady minute had one second with a p99 of 376 ms, and the ageing a stall of 2.3 s on one worker. Neither came with a rescale.

**An event that misses nothing costs no more than in 0.1, which meets the target of 10%.** We ran `bench throughput --history 96 --drain 10s --hold 0s` with the plain job
on both engines (`v0.1.0` with `3102b6f` applied), taking turns on 32 idle cores. The runs vary by more than the target allows, so only medians say much.

| build | thousand events a worker CPU-second | 0.1's engine, in turn with it | cost against 0.1, by the medians |
| --- | --- | --- | --- |
| `88800f7` | 135, 148, 164 | 133, 146, 148 | 1% less |
| `c6a7fbff` | 149, 122, 139 | 155, 164, 163 | 17% more |
| with [fewer journaled writes and pages fetched ahead](../decisions/cost-of-an-event.md#the-plain-job) | 165, 136, 183 | 168, 156, 143 | 6% less |
| the same again, at `094df9af` | 149, 201, 201 | 133, 123, 163 | 34% less |

Over the last six pairs the medians are 174 and 150 thousand, or 14% less, and the ranges overlap. Two workers drained as many events a second as 0.1's: 512 thousand against 514. The tuned job reached 367 thousand a CPU-second.

**Later builds may have lost that lead.** In seven later pairs, `bb195ff` drained 156, 123, 139, 149, 186, 134 and 191 thousand a CPU-second, and `665cbc7` drained 181, 184, 138, 171, 169, 184 and 177.
The medians are 149 and 177, and we have not found why. The current build was not run in turn with 0.1.

With a 5 ms HTTP lookup for every event, one worker drained 23,700, 23,300 and 23,500 events a second, against a target of 10,000. That is
[LookupsBenchmark](../../node/src/test/java/dev/tidewater/node/LookupsBenchmark.java) on the same build and machine: 400,000 events of 10,000 keys with 200 requests in flight,
timed from the first event sent to a cold worker until the last result is read. The worker was not confined to two cores.

## NEXMark, with more state than cache
**The target is 100 ms added. Queries 3 and 11 meet it by the median, at 93 and 47 ms, though one run of each missed it. Queries 5 and 8 added nothing, but their steady p99 is over 500 ms.**
Each ran on separate machines at `b339c3a`, 5 → 8 → 5 workers, with every result right. [bench/README.md](../../bench/README.md#other-jobs) has the sizes, and says from when a window's latency is counted.

    ./tidewater bench nexmark-q3 --control 30s    # and q5, q8, q11

| query | added p99, grow / shrink, ms | no rescale, ms | steady p99, ms | the relay's steady p99, ms | stored a worker, MB | cache, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | **139** / 3 | 29 | 212 | 111 | 17 | 8.4 |
| | 43 / 48 | 72 | 239 | 141 | | |
| | -17 / 93 | 106 | 226 | 140 | | |
| 11 | 69 / **108** | 28 | 267 | 149 | 14 | 8.4 |
| | 21 / 12 | -51 | 244 | 145 | | |
| | 22 / 47 | 176 | 204 | 69 | | |
| 5 | -77 / -92 | 12 | 580 | 77 | 1.1 | 2.1 |
| 8 | -205 / -31 | -2 | 680 | 62 | 1.1 | 2.1 |

The brokers were uneven, as the relay and the stretches with no rescale show, so the added figures are within the noise. These workers were not held to 4 GiB.
Queries 5 and 8 ran once each. They give results only when a window closes, so their steady p99 is the time that it takes to fire a window's timers, and the added figure says little.
Their state outgrows the cache only as it lies in memory. [The journal](nexmark.md) has earlier and slower runs.

## A key with 10 million entries
`./tidewater bench large-key --control 0s`, and the same with `--spread`: 20 million entries at 5,000 events/s, 1 → 2 → 1 workers. The target is a p99 within twice that of the
same data spread over keys. **It is met by the medians of the worse rescale, 333 ms against 445, and in five pairs of six.** Each pair ran side by side on 12 cores of that
same busy machine, the first two before `4f6d4d14` and the others with it. Every answer was right.

| pair | worst second's p99, one key, ms | spread over keys, ms | ratio of the worse | steady p99, one key; spread, ms | load average |
| --- | --- | --- | --- | --- | --- |
| 1 | 301 / 144 | 394 / 701 | 0.4 | 136; 181 | 62 to 92 |
| 2 | 548 / 195 | 390 / 437 | 1.3 | 639; 511 | 75 to 109 |
| 3 | 124 / **2,531** | 309 / 505 | **5.0** | 146; 434 | 65 to 87 |
| 4 | 203 / 141 | 167 / 73 | 1.2 | 52; 130 | 19 to 44 |
| 5 | 140 / 141 | 181 / 228 | 0.6 | 119; 126 | 19 to 44 |
| 6 | 266 / 365 | 420 / 453 | 0.8 | 289; 372 | 44 to 68 |

The 2,531 came 23 s after the key had landed, while we were starting another cluster on the same cores; we ran the last three pairs for that reason. The large key moved in 3 to 12 s,
and the spread keys, which take five times the bytes, in 5 to 60 s.

## Against the targets
Medians of three runs, unless it says otherwise. The column for one machine is of `0518723`, but for the kill, which is of `7b3ce91`.

| | target | one machine, 1 GB a worker | separate machines, 1 GB | separate machines, **10 GB** |
| --- | --- | --- | --- | --- |
| added p99 | promise 500 ms, aim 100 | **15 ms** | 57 ms | **77 ms** |
| the same, [later, on clusters that kept stalling](#again-with-a-source-killed) | | | 492 ms | **773 ms: missed** |
| the same, [latest, with the network probed](#again-with-the-network-probed): six pairs on two clusters | | | not run | **96 ms; one missed, with 1,197** |
| steady p99 | 80 ms | 35 ms | 59 ms | 54 ms |
| new shares carried | 1 s | 0.4 s | 0.3 s | 0.4 s |
| last byte moved | 3 minutes | 4.5 s | 8 s | 47 s |
| longest wait after a kill, disk lost | 3 s | 0.5 s; 1.7 s if silent | not run | 1.3 s |
| the same for a source in mid-move, as a quarter hour begins | 3 s | not run | 1.2 s | 2.5 s |

Also missed:
- **Five times the peers' events a CPU-second.** We have [about 2.6 times](#against-flink-and-kafka-streams) the better one's.
- **Growth of under 25% from 1 to 10 GB.** Added p99 grew by 35%, though that is well within the spread of the runs. The mid-move failover doubles.
- **70% of a capped link.** Growing over 200 Mbit/s takes [half as long again](#capped-links) as with no pacing.

The metering job [reads its history ahead](../decisions/quarter-hour.md), and so do the peers, which run the same code. Without that, the 10 GB row added
3 to 10 s. A job whose keys all need cold cells at one moment is limited by its disks.

## One worker's true share
`./tidewater bench share --control 60s` on separate machines, at full length: 1 million meters (47 GB), 75,000 events/s, 5 → 8 → 5 workers, 18 GB moved each
way, and a quarter hour beginning one second into the growth. Commit `6553726`, with 90 s of warm-up; three clusters.

| run | added p99, ms | no rescale, ms | steady p99, ms | longest, ms | took, s | longest wait after a kill, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 52 / 254 | 12 | 54 | 348 | 43 / 46 | 1.3 |
| 2 | 57 / 62 | 31 | 54 | 189 | 49 / 28 | 1.4 |
| 3 | 77 / 36 | 155 | 57 | 767 | 47 / 31 | 1.0 |

A worker was killed, and its disk deleted, halfway through the control stretch, so the figure for no rescale is of the 28 s before that. At `f3ea733` this
row added 3,213, 4,450 and 9,640 ms.

### Again, with a source killed
`share --control 0 --again 7`: the same with 15 s of warm-up, and then 5 → 7 → 5 over the same history. Two seconds into that grow, one after a quarter
hour began, an old owner was killed and its disk deleted. The rows of 1 GB are `everyday`, shortened, on the same three clusters. Brokers had 3 cores and each of four
stores had 1. The build was `186d313` but for a few unrelated commits, so it had [a change to pacing](../decisions/pacing.md#tolerating-a-piece) that was later taken out.

| GB a worker | run | added p99, ms | steady p99, ms | took, s | **longest wait after the kill, s** | longest in the warm-up, s |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 1 | 927 / 29 | 59 | 56 / 32 | 2.8 | 0.3 |
| | 2 | -152 / 269 | 548 | 35 / 27 | 2.5 | 0.5 |
| | 3 | 773 / 740 | 313 | 39 / 39 | 1.2 | 2.0 |
| 1 | 1 | 41 / 21 | 52 | 6 / 6 | 1.2 | 0.1 |
| | 2 | 26 / 521 | 55 | 6 / 5 | 2.6 | 0.2 |
| | 3 | 139 / 492 | 53 | 5 / 6 | 1.1 | 0.1 |

The kill is now within its 3 s. The first minute after loading history, in which results used to fall 16 to 21 s behind, is now like any other.

**None of the three runs at 10 GB kept the promise.** These clusters stalled for 0.5 to 1 s again and again, with or without a rescale. In the stalls that we traced, the workers
were waiting for a broker. During the runs at 1 GB we probed the brokers: none had a pause of 100 ms, but plain TCP connections between them went unanswered for up to 0.6 s, also just
as a commit took a second. So we blame the network, though these runs at 10 GB were not probed. The median second of their
grows had a p99 of 68 to 80 ms, against 53 to 55 at 1 GB.

### Again, with the network probed
`share --warm-up 90s --control 60s --again 8,8` at `9d0862e`, with brokers of 4 cores, four stores of 2, and no kill. Two clusters each loaded the history once and went
5 → 8 → 5 three times at full length, with a quarter hour beginning in every grow. All 152,660,369 answers were right. Throughout, every machine pinged
each broker 20 times a second, and every worker each other worker 5 times.

| cluster | pair | added p99, ms | worst second's p99, ms | took, s | steady p99, ms | no rescale, ms | pings over 200 ms; lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 1 | 54 / 214 | 105 / 265 | 34 / 23 | 51 | 127 | 22; 4 of 649,000 |
| | 2 | 87 / 19 | 138 / 70 | 32 / 23 | | | |
| | 3 | 79 / 30 | 130 / 81 | 30 / 24 | | | |
| B | 1 | **1,197** / -11 | 1,297 / 90 | 27 / 19 | 101 | -17 | 254; 12 of 637,000 |
| | 2 | 104 / -23 | 205 / 77 | 29 / 20 | | | |
| | 3 | -17 / -20 | 84 / 81 | 36 / 20 | | | |

Eleven of the twelve rescales kept the promise, and nine met the aim. A stall in B's steady minute flatters its added figures by about 50 ms; without that, the median
pair would have added about 120 ms and not 96. The pairs of one cluster are not independent runs: taken whole, A added 214 ms and B 1,197.

These are all the stalls, after the warm-up, that took a second's p99 over 250 ms:

| cluster | during | p99, ms | what the pings showed |
| --- | --- | --- | --- |
| A | shrink 1 | 265 | 185 ms from one new owner to a source, and 180 to a broker |
| A | no rescale | 333 | up to 267 ms to one broker |
| B | no rescale | 579 | up to 493 ms, mostly to one broker |
| B | grow 1 | 544 | **nothing** |
| B | grow 1 | 1,297 | up to 1,482 ms between one source and five other machines, while its cores were under 40% busy |
| B | no rescale | 1,551 | up to 1,001 ms to one broker |
| B | no rescale | 1,202 | up to 1,467 ms from that same worker, now nearly idle, to a broker and a spare |

In the 544, all eight workers were waiting for Kafka and none for state, and two brokers each had a TCP retransmission time out in that second. That suggests one stalled
connection between brokers, but does not prove it. The final bills, which are in no stretch, took B to 338 ms.

**We see no regression.** The median second had a p99 of 58 to 77 ms in the grows and 49 to 61 in the shrinks, against 84 to 85 and 73 to 84 at `6553726`. But those were other
hosts, and the two commits were not run side by side. Nor does this show what stalled the three unprobed runs above, or that a move's traffic never provokes a stall.
It does show that this network stalls for over a second with no rescale at all, and that the engine does not hide such a stall.

## One machine, every day, against the baseline
100,000 meters (4.8 GB) at 75,000 events/s, shortened. The two commits took turns, three each, on 32 idle AMD EPYC cores.

    ./tidewater bench everyday --traffic zipf:0.8 --steady 20s --window 15s --tail 5s --control 15s
    ./tidewater bench throughput --history 96 --drain 10s --hold 0s

| | the baseline, `60a91ba` | `0518723` |
| --- | --- | --- |
| added p99, ms | 25 / 23, 34 / 15, 34 / 5 | **18 / 11, 15 / 8, 13 / 5** |
| no rescale, ms | 0, -1, 1 | 2, 2, 2 |
| steady p99, ms | **21, 21, 21** | 35, 36, 35 |
| worst second's p99, ms | 46, 54, 55 | 53, 51, 49 |
| longest latency, ms | 85, 87, 96 | 93, 96, 81 |
| new shares carried after, s | **0.23, 0.22, 0.25** | 0.36, 0.36, 0.40 |
| last byte moved after, s | 4.5, 4.8, 4.7 | 4.5, 4.5, 4.4 |
| workers' cores | 1.5, 1.5, 1.7 | **1.0, 0.9, 0.8** |
| broker's cores | 1.6, 1.6, 1.7 | **0.8, 0.8, 0.8** |
| broker bytes an event | 383, 382, 382 | **212, 212, 212** |
| thousand events a worker CPU-second, draining | 329, 308, 296 | **382, 361, 402** |

The gain is in cost, and not in latency. Commits are now 25 ms apart and not 10, which [halves the broker's cost](../decisions/cost-of-an-event.md) for 14 ms of steady latency.
That also flatters the added figure: the worst second of a rescale is about the same on both. The host kept the cores waiting for 0.8% of the baseline's first run.

An earlier set, at `7b3ce91`, had medians of 43 ms added for the baseline and 19 for that commit, steady p99 of 22 and 35 ms, and 299 and 346 thousand events a CPU-second. Two figures are
worse than they were then: the longest latency, which was 78 ms, and the time until shares are carried, which was 0.2 s. We have not looked for the cause.

These are from that set's machine and commit, with uniform traffic. All but the first watched only 10 s of each stretch.

| scenario | added p99, ms | steady p99, ms |
| --- | --- | --- |
| `everyday` (no rescale: 4, 2, 1) | 18 / 32, 20 / 8, 20 / 9 | 37, 37, 36 |
| `busy`: 500,000 events/s, 63 to 76% of a core a worker, not pinned | 61 / 17, 132 / 54, 33 / 9 | 51, 55, 57 |
| `double-rescale`, its worst step | 18, 32, 18 | 39, 39, 37 |

The longest wait after `failover` was 408, 487 and 567 ms, and 1,708, 1,801 and 1,620 with `--silent`.

### What timers, stages, savepoints and metrics cost this job
It uses none of the first three. The same two commands, shortened further, timed alternately against the last commit without them.

| | `cb2bbd6` | `9d0862e` |
| --- | --- | --- |
| added p99, ms | 17, 34, 15 | 20, 21, 16 |
| steady p99, ms | 36, 39, 35 | 35, 37, 35 |
| workers' cores | 1.0, 1.2, 1.0 | 0.9, 1.1, 0.9 |
| thousand events a worker CPU-second, draining | 417, 364, 402 | 360, 338, 393 |

Draining was lower in all three pairs, so we trimmed the event path and ran it alone, five times each: 406, 430, 349, 360 and 335 against 415, 341, 350, 334
and 367 at `b25a3da`. The medians differ by 3%, which is well inside the spread. A cost of a few percent is neither shown nor excluded.

## Against Flink and Kafka Streams
![p99 over time through a grow, a shrink and a kill, for each engine](../../docs/charts/peers.svg)

The everyday size, shortened: 100,000 meters (4.8 GB) at 75,000 events/s. Medians and ranges of three runs at `0518723`, the engines taking turns on 32 idle AMD EPYC
cores. Draining is with a day's history, to save time. [bench/peers](../../bench/peers/README.md) says how the peers are tuned, which was done at a smaller size.

    compare="./tidewater bench compare --runs 3 --engines tidewater,flink,streams --meters=100000"
    $compare --scenarios grow-shrink-kill --rate=75000 --warm-up=15s --steady=20s --window=10s
    $compare --scenarios throughput --history=96 --drain=10s

|  | Tidewater | Flink, RocksDB | Kafka Streams |
| --- | ---: | ---: | ---: |
| **added p99**, worse of grow and shrink, ms | 13.0 (11.6–21.7) | 28,796 (10,990–33,650) | 2,563 (2,547–2,842) |
| added p99, grow, ms | 13.0 (11.6–21.7) | 5,769 (5,653–6,166) | 2,563 (2,547–2,842) |
| added p99, shrink, ms | 6.82 (6.62–9.89) | 28,796 (10,990–33,650) | 2,088 (1,927–2,293) |
| steady p99, ms | 37.5 (36.3–38.2) | 187 (184–199) | 160 (146–161) |
| longest latency, grow, ms | 82.9 (71.9–89.0) | 6,746 (6,676–7,033) | 3,086 (2,933–3,217) |
| longest latency, shrink, ms | 66.4 (56.5–67.1) | 29,164 (11,354–34,046) | 2,468 (2,218–2,628) |
| longest latency, kill, ms | 419 (397–453) | 14,221 (2,699–20,480), but see below | 4,784 (4,714–4,788) |
| new workers carry their share after, s | 0.36 (0.28–0.39) | 2.43 (2.40–2.64) | 62.8 (62.8–63.0) |
| grow done after, s | 4.48 (4.24–5.18) | 2.43 (2.41–2.64) | 62.8 (62.8–63.0) |
| shrink done after, s | 4.22 (4.21–4.40) | 8.28 (7.83–8.68) | 43.1 (38.5–43.4) |
| workers' cores, steady | 1.02 (0.93–1.11) | 5.79 (5.67–6.04) | 2.55 (2.44–2.58) |
| broker's cores, steady | 1.00 (0.89–1.01) | 1.74 (1.73–1.91) | 2.29 (2.22–2.56) |
| broker bytes an event, steady | 230 (229–230) | 212 (212–212) | 270 (269–270) |
| **events per worker CPU-second**, draining | 367,406 (362,362–391,454) | 89,720 (82,815–98,852) | 140,579 (134,207–146,765) |
| events a second, draining | 1,295,800 (1,239,228–1,342,654) | 320,799 (311,948–343,722) | 386,625 (365,504–395,144) |
| broker's cores, draining | 1.04 (1.01–1.05) | 0.64 (0.63–0.67) | 0.65 (0.64–0.74) |
| answers | all 122,864,449 right | all 50,612,868 right | all 74,820,325 right |

**The windows are too short for Flink, and two of its runs overstate its stalls.** In the second and third, it had not yet committed the shrink's backlog when its worker was
killed, about 15 s after the command. So those events waited through both, and neither the shrink's 29 and 34 s nor the kill's 14 and 20 s is the cost of one alone.
The first run had just caught up: its shrink added 11 s, and its kill cost 2.7 s. A longer `--tail` should keep the two apart, but we have not run that. The host also kept
the cores waiting for 1.5% and 0.5% of those two turns, which Flink shared with Tidewater, and for under 0.2% of any other.

The same commands at `46879f8`, on another virtual machine, had these medians, in the table's order: added p99 of 26, 13,144 and 2,584 ms; steady p99 of 37, 198 and 158 ms; 446, 2,693 and
4,276 ms for the kill; and 400, 103 and 153 thousand events a CPU-second. That last figure is now 8% lower for Tidewater, but also 13% and 8% lower for the peers.

**Where a peer wins.** Flink finishes a grow sooner, and puts less on the broker. Every peer costs the broker less when draining, at a third of the rate or less.

**The cost target is missed.** We aimed at five times the better peer's events a CPU-second, and have 2.6 times Kafka Streams' and 4.1 times Flink's. Much of that comes from
keys that recur within a backlog, so it will be less with many keys. [The profile is flat](../decisions/cost-of-an-event.md).

### Smaller, and with ForSt
`./tidewater bench compare --steady=10s --window=10s --drain=10s`: 20,000 meters at 25,000 events/s. ForSt was run only at this size. In each cell are two runs at `c596725`, lower
first, on 32 Intel Xeon cores of which other work used up to six; and then a third at `46879f8` on 32 idle AMD EPYC cores, which did not drain.

|  | Tidewater | Flink, RocksDB | Flink, ForSt | Kafka Streams |
| --- | ---: | ---: | ---: | ---: |
| added p99, ms | 5, 35; 11 | 2,122, 2,130; 2,538 | 4,039, 4,492; 3,670 | 2,056, 2,065; 2,499 |
| steady p99, ms | 30, 30; 34 | 143, 145; 169 | 137, 137; 156 | 80, 80; 108 |
| longest latency, kill, ms | 205, 206; 336 | 948, 971; 1,257 | 1,224, 1,292; 1,605 | 3,734, 3,787; 3,865 |
| grow done after, s | 2.7, 3.1; 2.8 | 0.9, 1.0; 1.1 | 3.0, 3.5; 2.5 | 62, 62; 63 |
| thousand events a worker CPU-second | 534, 591 | 152, 189 | 65, 77 | 257, 262 |

## The hard cases
The everyday sizes on separate machines, shortened, at `6553726`; three clusters. The second had a noisy host, and a steady p99 of 64 to 420 ms.

| scenario | added p99, ms | no rescale, ms | steady p99, ms |
| --- | --- | --- | --- |
| `everyday` | 57 / 20, 23 / 17, 54 / 436 | -1, 47, 0 | 59, 107, 55 |
| `hot-meters` | 79 / 39, 438 / 6, 51 / 8 | 4, -31, 20 | 64, 125, 76 |
| `quarter-hour` | 44 / 52, void, 48 / 50 | 242, void, 24 | 61, 420, 72 |
| `billing-run` | 55 / 36, 75 / 32, 130 / 103 | 75, 6, 24 | 57, 64, 56 |

Spikes of 0.2 to 1 s come now and then on these clusters, with or without a rescale. In those that we traced, the 436 among them, workers were waiting for a broker to answer.
One of 1,033 ms fell in a shrink, in the first of the three runs below.

| a source killed 2 s into 5 → 7, its disk lost | longest wait, s |
| --- | --- |
| 1 GB a worker, `546900c` | 2.3, 1.9, 1.4 |
| 1 GB a worker, `6553726` | 3.3, 2.5, 2.6 |
| 10 GB a worker, `6553726` | 5.1 |
| 10 GB a worker, [later](#again-with-a-source-killed) | 2.8, 2.5, 1.2 |

With eight workers, the broker and the load all on one 8-core machine, `d5b6d23` missed the promise in most of the hard cases, by up to 2.2 s. That has not been run since.

## Capped links
`everyday --meters 60000 --traffic zipf:0.8`, shortened, on separate machines, at `6553726`.

| link | transfer | added p99, ms | grow took, s |
| --- | --- | --- | --- |
| 1 Gbit/s | paced | 38 / 13, 35 / 24, 154 / 27 | 6 to 7 |
| 200 Mbit/s | **paced** | 109 / 27, 201 / 55, 290 / 77 | 27 to 32 |
| | fixed at 12 MiB/s | 244 / 24, 330 / 942, 350 / 215 | 36 to 39 |
| | unpaced | 5,420 / 836, 2,099 / 724, 2,364 / 671 | 18 to 19 |

In one paced run at 200 Mbit/s, a worker was fenced before measuring began, and events waited 11 s. A more tolerant pacer, on the clusters that
[kept stalling](#again-with-a-source-killed), took 26 to 30 s and added 520 / 976, 912 / 859 and 669 / 214 ms, so it was taken out. See [pacing](../decisions/pacing.md).
