# The figures of 0.3.0
[The last comparison](../decisions/cold-reads.md#against-9d552cb60-in-turn) cut off 16 of its 18 jobs before their verdicts. This time all 90 jobs on the quiet machine finished, and **every answer of each was right**.
They ran on a virtual AMD EPYC machine of 32 cores that ran nothing else, several at a time, each on its own cores and in its own network namespace. Builds took turns, the older first, under the newer one's benchmark.
[The benchmarks](../../docs/benchmarks.md) have the commands and the medians. The driver is `bench/versions/run` of fe6175bfc; the first two sections used a draft of it.
Figures below are in the order of the runs. The tables that they replace are in `docs/benchmarks.md` of 4d68e1e61.

## Hard moves
Old is 9d552cb60 and new is b45f594d4. Each had the plain job built from its own tree, and a history that the old build had imported. Three jobs shared one disk.
Each job took two kinds of traffic, so only public, bills and bursts had a process's first move. The history is a fifth of a true share's, and `move-deadline` was shortened to match. No other setting was changed.

| added to p99, ms | build | no rescale | grow | shrink |
| --- | --- | --- | --- | --- |
| public | old | 72; 249; 1,088 | 127; 484; 5,220 | 374; 195; 1,661 |
| | new | 26; 31; 15 | 17; 73; 35 | 58; 52; 50 |
| herd | old | 3,466; 7,773; 9,148 | 1,798; 10,378; 19,397 | 9,155; 4,893; 13,449 |
| | new | 718; 66; 157 | 110; 29; 44 | 415; 21; 29 |
| bills | old | 44; 340; 6,108 | 672; 1,856; 18,957 | 583; 3,891; 24,938 |
| | new | 126; -151; 21 | 403; 836; 410 | 962; -57; 203 |
| orders | old | 33; 39; 9,496 | 660; 1,221; 10,479 | 1,004; 598; 1,374 |
| | new | 74; -116; 45 | 227; -173; 41 | 307; -87; 77 |
| bursts | old | 79; 473; 3,345 | 340; 1,332; 8,938 | 172; 1,018; 11,994 |
| | new | 226; 7; 30 | 709; 215; 300 | 331; 220; 296 |
| hot | old | 7; -4; 535 | 56; 187; 12,100 | 94; 120; 1,419 |
| | new | 30; 5; 10 | 49; 27; 15 | 18; 3; 17 |

| job | build | steady p99, ms | longest latency, ms | withheld, % |
| --- | --- | --- | --- | --- |
| public, herd | old | 53; 165; 510 | 9,265; 10,575; 19,972 | 0.0; 0.6; **29.5** |
| | new | 81; 47; 43 | 846; 148; 224 | 1.3; 0.1; 0.3 |
| bills, orders | old | 54; 66; 81 | 1,080; 4,014; 25,165 | 0.0; 0.6; **23.8** |
| | new | 51; 240; 42 | 1,035; 1,097; 481 | 1.1; 0.0; 0.3 |
| bursts, hot | old | 65; 89; 89 | 431; 1,450; 12,230 | 0.0; 0.6; **25.6** |
| | new | 81; 58; 49 | 814; 305; 372 | 1.2; 0.1; 0.3 |

- **The host spoiled the old build's third run**, so its medians overstate the gain. Every new rescale under public, herd, orders and hot still beat both other old runs.
- **Bills and bursts show no sure gain** over the old build's calmest run. Three of their twelve new rescales added over 500 ms.
- The aims are 50 ms over the control for the public load, and 150 for the others. By the medians, public, hot, orders and herd meet them, and bursts and bills do not.
- The negative figures come from a steady p99 of 240 ms, whose cause we do not know. Against the usual 47 ms, that run's grow under bills added about 1,030.
- In three jobs the relay was late in every step: by 0.8 to 0.9 s in one of the new build, and by 24 to 274 s in two of the old. It changes no figure, and is [a lead](../bugs/leads.md).

## The cost of an event
These ran one after another on the last eight cores, beside the moves. Files were in `/dev/shm`.

| job | build | draining, µs | at 15,000/s, µs | broker bytes then | withheld, % |
| --- | --- | --- | --- | --- | --- |
| plain | old | 8.9; 9.8; 10.4 | 19.9; 24.7; 32.2 | 157; 157; 154 | 0.1; 1.9; **43.7** |
| | new | 8.2; 7.9; 8.9 | 22.5; 18.6; 18.6 | 157; 157; 157 | 3.4; 0.1; 1.4 |
| plain, full history | old | 10.3; 11.8; 16.9 | 23.2; 26.9; 33.1 | 159; 155; 154 | 0.1; 1.4; **54.4** |
| | new | 11.2; 9.1; 9.6 | 27.1; 20.9; 21.5 | 159; 160; 159 | 2.9; 0.1; 0.1 |
| bundled | old | 5.6; 5.4; 8.6 | 14.7; 14.4; 23.4 | 156; 159; 157 | 0.0; 0.0; **30.9** |
| | new | 7.5; 4.9; 5.0 | 18.9; 14.4; 14.8 | 158; 159; 159 | 0.9; 0.0; 0.0 |

Between calm runs the new build drains about a tenth more cheaply. At the steady rate the plain job gains under a tenth, and the bundled one nothing.

The heap was measured on a busy machine, with 4d68e1e61 as the new build. One worker had 100,000 sparse histories, each of which had reported, and took 5,000 events a second. Every answer of these runs was right too.
We took the total of `jcmd PID GC.class_histogram`, less that of one run with 1,000 meters. A meter took 1,937, 2,024 and 1,947 bytes in the old build, and 2,021, 2,023 and 1,992 in the new.

### Where the rest goes
**All four aims are missed.** We took no new CPU profile, since [that of 952ee5601](../decisions/shards.md#where-an-events-time-goes) has the plain job on full histories. It ran on a busier machine.

| | measured | aim | floor | the largest parts |
| --- | --- | --- | --- | --- |
| draining, µs | 8.2 | 4.5 | 2.1 | of that profile's 12: calls 2.5, JSON 2.4 (since cut to 1.7), Kafka 1.8, the cache 1.8, and about 1 each for commits, flushes and the collector |
| at 15,000/s, µs | 18.6 | 9 | 4.5 | of its 18: Kafka 5.2, the cache 2.5, calls 2.4, JSON 2.3, flushes 1.9, the loop 1.7, commits 1.6 |
| heap for a meter, KB | 2.0 | 1 | 0.7 | the key's object has 56 bytes, and nearly all the rest is byte arrays. [Two thirds is read-ahead](../decisions/shards.md#the-cache-that-a-meter-needs), and a tight cache does with 1.3 |
| broker bytes | 157 | 139 | 114 | by the topics' files in the runs for the heap: the journal 42%, the input 39%, `usage` 19% |

The aim for bytes assumed commits laid out in columns, which were not built.

## The peers
Tidewater is 7796b6999. The engines ran at the same time, and had other cores in each round. Traffic was Zipf. ForSt was left out for want of time.
Rates are thousands of events for a CPU-second, first of the workers, and then of workers and broker.

| one stage | grow, ms | shrink, ms | steady p99 | draining | with the broker | steady, with the broker | withheld, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tidewater | 24; 20; 12 | 107; 58; 71 | 35; 36; 38 | 54; 74; 64 | 47; 62; 56 | 22.0; 20.4; 17.9 | 0.1; 0.3; 1.1 |
| plain job | 47; 33; 28 | 46; 35; 106 | 36; 35; 38 | 42; 65; 80 | 37; 54; 67 | 19.5; 20.3; 16.5 | 0.1; 0.2; 1.0 |
| Flink | 2,444; 2,683; 3,146 | 1,693; 1,513; 1,698 | 140; 139; 151 | 40; 46; 41 | 35; 39; 36 | 5.6; 8.2; 5.2 | 0.5; 0.7; 0.6 |
| Streams | 1,094; 1,228; 1,016 | 950; 960; 894 | 109; 108; 130 | 19; 22; 21 | 16; 18; 18 | 8.5; 8.5; 7.4 | 0.6; 1.0; 0.9 |
| 60a91baa | 64; 73; 59 | 11; 9; 14 | 19; 18; 19 | 193; 198; 215 | 120; 132; 148 | 14.9; 17.2; 14.4 | 1.1; 0.7; 1.5 |
| **with accounts** | | | | | | | |
| Tidewater | 86; 59; 35 | 60; 38; 78 | 44; 46; 46 | 72; 70; 69 | 59; 57; 58 | 11.3; 10.4; 8.6 | 0.2; 0.5; 0.1 |
| Flink | 2,512; 1,843; 1,653 | 1,626; 1,024; 1,062 | 141; 145; 143 | 37; 35; 38 | 33; 31; 33 | 6.7; 6.3; 6.5 | 0.3; 0.4; 0.1 |
| Streams | 2,461; 1,392; 1,560 | 1,171; 1,396; 1,205 | 340; 325; 298 | 18; 20; 18 | 15; 17; 15 | 7.6; 7.5; 7.5 | 0.4; 0.7; 0.1 |

The job of one stage drained only 64 thousand, where 131e132a had drained 121 on uniform traffic. We suspected the two spares, which warm up meanwhile, and ran `throughput`, which has none.
It had the same sizes, seven cores for each engine, and 20 s at 20,000 events a second.

| no spares | draining | with the broker | steady | with the broker | withheld, % |
| --- | --- | --- | --- | --- | --- |
| Tidewater | 186; 207; 247; 183; 201; 101 | 152; 173; 204; 148; 168; 76 | 43; 43; 45; 42; 39; 34 | 20; 20; 20; 19; 18; 15 | 0.1; 0; 0; 0; 0; 6.2 |
| Flink | 58; 60; 64; 55; 54; 37 | 50; 52; 57; 48; 47; 31 | 9.6; 8.0; 8.0; 7.4; 9.5; 5.6 | 6.7; 5.8; 5.9; 5.4; 6.8; 4.2 | 0.1; 0; 0; 0; 0; 5.5 |
| Tidewater, accounts | 73; 57; 61; 68; 57; 60 | 58; 47; 48; 53; 45; 49 | 20; 19; 22; 20; 19; 19 | 10.7; 9.9; 11.3; 10.6; 10.0; 10.3 | 0.5; 0.7; 0.8; 1.4; 10.1; 2.6 |
| Flink, accounts | 34; 32; 39; 32; 31; 35 | 29; 28; 35; 28; 26; 31 | 5.3; 5.1; 5.0; 5.3; 5.3; 5.6 | 4.1; 4.0; 4.0; 4.1; 4.1; 4.3 | 0.9; 0.8; 0.9; 2.0; 10.6; 3.9 |

Without spares the job of one stage drains three times as much, which fits that guess, though we did not count the spares' CPU apart. The job with accounts gained nothing, so there the guess was wrong.

**With accounts, the aim of a tenth of Flink's added p99 is met**: 78 ms against 1,843. **The aim of twice its events for a CPU-second is missed**: draining gave 1.8 and 1.7 times.
The steady rate gave 1.6 times in one set and 2.6 in the other. Only Flink's cost differed, and the second set timed it right after its backlog, so we trust the lower figure.

## The first version
These ran on 18 cores, beside the runs with no spares. The history was sent through Kafka.

| | 60a91baa | 7796b6999 |
| --- | --- | --- |
| added by the grow, ms | 291; 320; 294 | 46; 38; 73 |
| added by the shrink, ms | 19; 39; 18 | 18; 30; 57 |
| steady p99, ms | 22; 22; 22 | 39; 42; 45 |
| longest wait after the kill, ms | 755; 708; 895 | 663; 588; 932 |
| its state has landed after, s | 5.8; 5.4; 5.4 | 12.8; 12.2; 14.3 |
| cores of workers and spares | 1.71; 1.57; 1.59 | 2.46; 2.67; 2.15 |
| thousand events a CPU-second, with the broker | 20.4; 21.7; 20.7 | 22.6; 20.4; 21.8 |
| the whole run, s | 163; 157; 170 | 285; 283; 313 |
| withheld, % | 1.1; 2.0; 15.1 | 0.7; 0.8; 7.6 |

The new workers use half as much CPU again, and the broker saves about as much. The new runs took two minutes longer. Loading the history is the likely place, but we did not keep the logs.

## Not measured
`bench/patterns` was not timed before and after, and the peers were not run again with state beyond memory.
