# Where the time goes

These runs were on virtual machines, with [samples of each worker's threads](../../bench/machines/README.md#where-the-time-goes). Threads' times are in ms a second, of the 2,000 that two cores have.
**Stolen** is the share of a machine's processor time that its host withheld. The hosts were noisy: in calm, the same event cost from 8 to 20 µs, depending on the machine.
Traffic goes through a tunnel that uses the machine's own cores, so a byte costs more than on a real network.

## One worker's true share
**The question.** On separate two-core machines, the hard loads add 0.7 to 1.6 s to p99 in a rescale. One machine shows a fraction of that, since its cores are faster and its memory holds every file.
What do the workers' threads do in the bad seconds, which phase of a move has the long tail, and who is in it?

**The smallest cluster that answers it** is a fortieth of the fleet: 8 workers of 2 cores, 3 brokers, 5 stores (for their disks), a controller and a loader.
A case takes seven minutes, so three such fleets share the six cases.

The plain job at `47b3386f1`, with default settings: a million meters, 13 GB on each of five workers, 75,000 events/s, and 5 → 8 → 5. Each case ran once, and half of the workers had a profiler.
**All 248,795,905 answers were right.** The steady p99s were 239, 209 and 240 ms. It cost 71 core-hours.

| p99 of the worst second, ms | no rescale | grow | shrink | landed, s |
| --- | ---: | ---: | ---: | ---: |
| public, a job's first move | 378 (44; 32) | 401 (36; 17) | 304 (24; 36) | 138; 111 |
| public, a later move | 127 (26; 7) | 296 (51; 2) | | 131 |
| hot | 257 (23; 18) | 408 (30; 10) | 191 (17; 15) | 134; 82 |
| herd | 364 (28; 20) | 851 (9; 8) | 2,570 (38; 6) | 114; 116 |
| bursts, a first move | 1,562 (23; 48) | 3,580 (24; 28) | 8,708 (16; 62) | 162; over 200 |
| orders | 925 (28; 62) | 3,092 (15; 52) | 10,469 (47; 58) | 101; 95 |
| bills, a first move | 3,195 (8; 19) | 2,294 (19; 27) | 52,953 (31; 10) | 195; over 200 |

In brackets is the percentage stolen from the worst worker and the worst broker, in the five seconds around that second. The relay took under 730 ms in each of the bad seconds of bursts and bills, and of the moves of orders.
The sampler then often named the second before, and we put its rows right afterwards. The first fleet's relay failed, since one of its partitions took no writes. We do not know why. No drain was run, because the benchmark cannot signal a worker on another machine.

| s after the order | public grow: half; last | public shrink | herd, shrink | bills, grow | the limit |
| --- | --- | --- | --- | --- | --- |
| order seen | 0.16; 0.16 | 0.16; 0.22 | 0.12; 0.20 | 0.19; 0.22 | 0.02 |
| ranges released | 0.21; 0.27 | 0.21; 0.22 | 0.18; 0.20 | 0.28; 0.28 | 0.04 |
| shares carried | 0.25; 0.27 | 0.20; 0.26 | 0.17; 0.25 | 0.29; 0.30 | 0.05 |
| working set come | 4; 5 | 3; 4 | 14; 14 | 165; 173 | 0.4 |
| last byte landed | 91; 138 | 66; 110 | 74; 116 | 179; 194 | 22 |

With three or five workers, the 90th percentile is the last.

**The limits.** An order is one write to Kafka, which takes 20 ms here, and a release is another. A working set is 125,000 keys, and we put the least cost of a key at 3 µs.
A new owner takes 8.8 GB, which compression halves. The median two-core machine sent 199 MB/s in its best five seconds of the fleet's run, and 4.4 GB at that rate take 22 s.
Under bills, events need old history until the files have landed, so that row cannot be much better than the last.

| mean of those workers | engine runs | is queued | is paused | is idle | compiler | collector | readers | copies | Kafka | machine busy |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| calm | 168 | 45 | 7 | 780 | 18 | 11 | 11 | 58 | 97 | 27% |
| public grow, new owners' first 5 s | 418 | 135 | 41 | 406 | 154 | 71 | 2 | 52 | 93 | 54% |
| the same until all had landed | 264 | 200 | 26 | 511 | 36 | 48 | 14 | 251 | 91 | 54% |
| herd grow, the busiest worker in the worst second | 706 | 210 | 40 | 44 | 138 | 149 | 0 | 25 | 79 | 78% |
| bursts shrink, likewise | 643 | 278 | 55 | 24 | 36 | 183 | 203 | 56 | 74 | 75% |
| bills shrink, likewise | 511 | 360 | 96 | 33 | 0 | 169 | 187 | 151 | 61 | 64% |
| bills, no rescale | 437 | 163 | 42 | 358 | 12 | 97 | 281 | 69 | 101 | 59% |

- **In the bad seconds the machines compute, and one thread is the limit.** The engine's thread is never idle, but it runs for at most 0.7 of the time. It spends most of the rest in the run queue, though a fifth of the machine is idle.
- **The shrink is the hard move.** A receiver takes 60% more events at once, and each costs it 21 to 40 µs where it cost 13. Its profile is flat: running calls ahead 28 to 34%, sweeping the cache 10%, requests 6 to 12%.
  At 13 µs even the herd's 30,000 events/s would fill only 0.4 of the thread, so the hardware's limit is no added wait at all.
- **The pacer starves what would end the misses.** While events were late, state came at 4 to 10 MB/s, and so fetches went on for 14 s in the herd's shrink.
- **Bills and bursts overload a worker with no rescale.** A bill cost its readers 0.4 ms, half of it in reads that missed the page cache, at 82 MB/s.
- **The last ones had slow hosts.** The 52,953 was one receiver that lost 25 to 30% to its host, and never caught up. That fleet had no spare to give its ranges to.
- A sender spent 55% of its copying threads' time on compression. One new owner began to read the store in mid-move, and its events halved for two seconds.

**Wrong guess.** We had thought that nearly all bad seconds were the first five of a grow. The worst ones were in shrinks, and lasted half a minute or more.

## The whole fleet
**The question.** Three new owners have no 90th percentile. With 120 of them, how long is the tail of each phase, and is it made of slow machines, of more work, or of waiting?
And do the fixes of [FL3](../bugs/bug-FL3-failovers-read-every-output.md) and [FL5](../bugs/bug-FL5-restart-planned-too-soon.md) hold? Both bugs showed only with hundreds of failovers at once, and a tenth of the fleet had neither.

**The smallest cluster that answers it** is the main job's own. Brokers, loaders and spares are added only when they are needed.

One run of the bundled job at `47b3386f1`: 40 million meters, 1.9 TB, 3 million events/s and 200 → 320 → 200, for 647 core-hours. [The manual](../../docs/scale.md#the-whole-fleet) has the command, and [a table](where-the-time-goes-seconds.csv) each second.
That is the full size, but no more than 500 machines could be had. So 114 of the evening workers ran two or three to a machine, with two cores for each. **All 3,290,422,433 answers were right.**

The median machine lost 2 to 7% to its host. In every stretch the worst worker lost 20 to 52%, and the worst broker 24 to 47%. The job replaced 35 slow workers in 20 minutes.
In the warm-up we drained two more by hand, which were 45 s behind and barely gaining.

| one event, ms | typical | slowest 1% | worst second's p99 | the relay's in that second | longest |
| --- | ---: | ---: | ---: | ---: | ---: |
| the steady minute | 108 | 258 | 774 | 1,190 | 1,280 |
| a quarter hour, with no rescale | 118 | 370 | 545 | 733 | 1,008 |
| 200 → 320 | 109 | 427 | 878 | 1,251 | 1,694 |
| its first ten seconds | | | 573 | 318 | 1,694 |
| 320 → 200 | 137 | 3,889 | 19,153 | 3,570 | 24,707 |
| its first 109 s | | | 886 | 544 | 3,191 |

**By the rules, the grow added 620 ms and the shrink 18,895, so the promise was broken.** The hosts account for the worst of both.
From the shrink's 110th second several brokers stalled, and the relay took up to 7.6 s. From its 180th, one loader lost 57% of its processor, and all its 20 partitions fell behind together. That is the 19,153.
What is ours are the first seconds: 315 ms over the steady p99 in the grow, and 627 in the shrink, where three receivers kept events waiting for over a second.
The typical event's limit is about 105 ms: 20 for the sender's linger, 25 for the next commit, and three writes to Kafka.

| s after the order | workers | half | 90% | last | the limit |
| --- | ---: | ---: | ---: | ---: | ---: |
| **grow:** order seen | 126 | 0.57 | 0.59 | 0.60 | 0.02 |
| ranges released | 203 | 0.61 | 0.66 | 0.73 | 0.04 |
| shares carried | 126 | 0.63 | 0.69 | 0.73 | 0.05 |
| working set come | 126 | 3 | 5 | 33 | 0.4 |
| last byte landed | 123 | 92 | 123 | 172 | 32 |
| old copies dropped | 203 | 94 | 134 | 173 | 32 |
| **shrink:** order seen | 200 | 0.27 | 0.30 | 0.33 | 0.02 |
| ranges released | 121 | 0.30 | 0.36 | 0.46 | 0.04 |
| shares carried | 200 | 0.31 | 0.37 | 0.46 | 0.05 |
| working set come | 200 | 3 | 3 | 5 | 0.2 |
| last byte landed | 200 | 76 | 118 | 161 | 33 |
| workers released | 121 | 94 | 130 | 161 | 33 |

These are the ranges of the rescale's own plan. Replacements of slow workers overlapped both moves, so the benchmark saw neither end within its 200 s, and the merge's own table has those as its last ones.
The limits are counted as above. This job's files do not compress, and an evening worker takes or gives 6.4 GB, at 199 MB/s. So **the last byte takes five times the limit, and the median worker three times.**
Before the grow's order reached a worker, the controller waited 323 ms for the new owners to open their connections.

| until 90% had landed | engine runs | is queued | is paused | is idle | compiler | collector | readers | copies | Kafka | machine busy | disk wait |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| calm | 127 | 31 | 9 | 834 | 14 | 17 | 8 | 60 | 72 | 27% | 0% |
| grow, new owners | 181 | 124 | 21 | 674 | 25 | 40 | 8 | 200 | 49 | 47% | 0% |
| grow, old owners | 138 | 55 | 15 | 792 | 11 | 27 | 13 | 134 | 51 | 33% | 0% |
| shrink, receivers | 202 | 116 | 22 | 659 | 31 | 47 | 15 | 129 | 69 | 46% | 0% |
| grow, new owners' first 5 s | 301 | 80 | 32 | 588 | 65 | 72 | 6 | 81 | 53 | 44% | 0% |
| shrink, receivers' first 5 s | 353 | 129 | 34 | 484 | 154 | 75 | 38 | 84 | 70 | 54% | 1% |

**Up to the 90%, the machines mostly waited for their own pacer.** While it copied, a new owner's machine was 58% busy, and took in 77 MB/s. The disks never held anybody up.

| why the last were last | the first 90% | the last tenth |
| --- | ---: | ---: |
| grow: GB to take | 6.3 | 6.4 |
| stolen | 4% | **21%** |
| MB/s | 77 | 44 |
| shrink: GB to take | 3.8 | 4.2 |
| stolen | 5% | **18%** |
| MB/s | 54 | 32 |

**The long tail, of 49 and 43 s, is slow machines and not more work.** Ten of the grow's last twelve lost over 15% to their host, or copied from a machine that did. So did 12 of the shrink's last 20.
The grow's very last had a sound host. Its range was still on its way from a slow worker to that one's replacement. The grow's plan gave it back to the slow worker, and a second plan took it away again 94 ms later.

### Faults
They followed the shrink under the same load, on 200 workers with 130 spares. The earlier run had them on 320 workers with few spares, so the two are not quite alike.

| | now | at `9bbf4a07` | the relay | aim |
| --- | --- | --- | --- | --- |
| a worker dies with its disk: its partitions' longest wait | 2.8 s | | 1.0 s | 1 s |
| everything restarts: the median partition's longest wait | 68 s | 90 s | 18 s | 48 s |
| the longest of all | 95 s, and 107 at the starved loader | 224 s | | |
| state copied | 0.5%; the stores sent 2.6% | 19% | | 2% |
| no wait over 5 s, in half and in 90% of the partitions | after 110 and 136 s | | | |
| a third dies, with the leader: the median partition's longest wait | 29 s | 29 s | 33 s | 43 s |
| the longest of all | 59 s | four minutes | | |
| no wait over 5 s, in half, 90% and all of the partitions | after 34, 55 and 86 s | | | 180 s |

The rows on waits over 5 s leave out the partitions of two starved loaders. In the last fault 111 workers and spares lost their disks, and 8 of the 24 brokers died too. All came back after 20 s.

| s after the fault | first | half | 90% | last |
| --- | ---: | ---: | ---: | ---: |
| restart: a controller leads | 19 | | | |
| the 330 old terms are fenced | 29 | 29 | 29 | 29 |
| they have ended | 30 | 50 | 57 | 60 |
| the one plan is made | 64 | | | |
| a third: the standby leads, and fences 111 terms | 7 | 7 | 7 | 7 |
| they have ended | 8 | 12 | 30 | 47 |

- **Both fixes hold.** The restart made one plan, and each worker got its own files back. Every failover of the lost third ended by itself.
- **A restart waits for the controller.** The spares' terms ended at once. The 200 others took 20 to 30 s, in which the leader used 2.4 cores and read 45 to 90 MB/s, to search the outputs for results of lost commits. No worker processed anything meanwhile.
  Before that, ten seconds passed between its leading and its fences.
- For a few seconds `status` said that some failovers might wait for 21,602 s. That is the bound that stands in until the outputs' limit has been read. They ended once their workers were heard.
- The lone dead worker's ranges went to eleven survivors in 0.5 s. Its events' waits were under a second again after 4 s.

**What stands in the way at this size** is the slow 1% of machines, and brokers above all: the relay's p99 was above the job's in 132 of the grow's 213 seconds. A tail of copies would shrink if a slow source's files came from the store.

## The true share again
**The question.** Since the first table, keys are fetched ahead of their calls and copies yield to events. Does that empty the engine's thread in the bad seconds, on these machines?

One sick host spoiled whole cases the first time. So each case now runs on three different fleets, once as that job's first move. Six fleets of three cases do that.

The plain job at `8038134bc`, with default settings and no profiler, for 140 core-hours. **All 589,736,198 answers were right.**
The brackets are as before. A star means that the relay took at least three quarters as long in that second, so the brokers explain it.

| p99 of the worst second, ms | steady p99 | no rescale | grow | shrink | landed, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| public, first move | 190 | 237\* (11; 26) | 558\* (48; 58) | 441 (37; 51) | 139; 119 |
| public, later | 448 | 283\* (24; 44) | 200 (14; 21) | 347\* (35; 46) | 115; 91 |
| public, later | 414 | 827\* (40; 57) | 1,981\* (54; 70) | 865\* (48; 60) | 116; 116 |
| hot, first move | 241 | 291 (25; 6) | 1,081 (62; 39) | 453 (56; 20) | 133; 116 |
| hot, later | 104 | 119 (45; 4) | 173 (20; 5) | 159 (12; 14) | 99; 86 |
| hot, later | 125 | 344\* (24; 52) | 373 (52; 11) | 363\* (11; 47) | 106; 85 |
| herd, first move | 448 | 4,002\* (34; 71) | 397\* (16; 50) | 720\* (15; 61) | 110; 98 |
| herd, later | 190 | 262 (33; 14) | 642 (44; 19) | 2,300 (35; 19) | 98; 85 |
| herd, later | 414 | 976\* (4; 52) | 921 (42; 9) | 1,548 (37; 50) | 101; 125 |
| bursts, first move | 125 | 493\* (34; 56) | 918 (40; 35) | 5,087 (40; 25) | 136; 138 |
| bursts, later | 241 | 5,202 (48; 15) | 12,804 (49; 31) | 1,155 (29; 10) | 120; 140 |
| bursts, later | 104 | 180 (19; 10) | 1,693 (34; 9) | 847 (52; 32) | 206; 124 |
| orders, first move | 104 | 342\* (17; 51) | 465\* (11; 52) | 210 (33; 8) | 94; 62 |
| orders, later | 241 | 553 (53; 26) | 339 (35; 20) | 377 (40; 19) | 75; 86 |
| orders, later | 125 | 347 (54; 37) | 284\* (39; 36) | 277 (33; 33) | 71; 69 |
| bills, first move | 414 | 1,284\* (5; 50) | 8,020 (46; 39) | 11,780 (38; 50) | 146; 165 |
| bills, later | 190 | 209 (22; 5) | 683 (34; 2) | 7,053 (38; 30) | 138; 150 |
| bills, later | 448 | 292\* (18; 47) | 1,142\* (23; 64) | 2,417 (30; 57) | 157; 142 |

A grow's new owners are new processes each time, so a first move differs only for the old owners and the shrink's receivers.

| added to the steady p99, ms: median; worst | no rescale | grow | shrink | medians over no rescale | at `47b3386f1`: grow; shrink |
| --- | ---: | ---: | ---: | ---: | ---: |
| public | 47; 413 | 368; 1,567 | 251; 451 | 321; 64 | 162; 66 |
| hot | 50; 219 | 248; 840 | 212; 238 | 54; 40 | 199; −17 |
| herd | 562; 3,554 | 452; 507 | **1,134**; 2,110 | −55; 572 | 613; 2,332 |
| bursts | 368; 4,961 | **1,589**; 12,563 | **914**; 4,962 | 1,513; 667 | 3,340; 8,468 |
| orders | 238; 312 | 159; 361 | 136; 152 | −63; −132 | 2,852; 10,229 |
| bills | 19; 870 | **694**; 7,606 | **6,863**; 11,366 | 850; 6,844 | 2,085; 52,745 |

**The public load, hot meters and orders keep the 500 ms as medians. A herd's shrink, bursts and bills do not.** The hard cases are all better than in the first table, but that had one run of each, on other machines.
Two fleets' steady p99s were over 400 ms because of their brokers, which flatters what they add. These hosts are too noisy to judge a target of 50 or 150 ms.

| s after the order, over the 30 single rescales | half of the workers | the last | the limit |
| --- | --- | --- | --- |
| shares carried | 0.12 to 0.37 | 0.14 to 0.43 | 0.05 |
| working set come: public and herd | 2 to 13 | 3 to 17 | 0.4 |
| last byte landed | 65 to 140 | 84 to 206 | 22 |

That leaves out one grow in which the eighth worker came after 110 s, since it was still handing over its ranges for being slow.

| the busiest worker in the worst second | engine runs | is queued | is paused | is idle | compiler | collector | readers | copies | machine busy | stolen |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| herd, shrink: 2,300 | 606 | 260 | 35 | 99 | 20 | 110 | 10 | 52 | 57% | 34% |
| bursts, grow: 12,804 | 433 | 476 | 60 | 31 | 66 | 159 | 45 | 329 | 86% | 6% |
| bursts, shrink: 5,087 | 410 | 242 | 74 | 274 | 40 | 230 | 69 | 94 | 57% | 40% |
| bursts, shrink: 847 | 644 | 264 | 67 | 25 | 97 | 460 | 69 | 96 | 89% | 2% |
| bills, shrink: 11,780 | 614 | 283 | 58 | 45 | 18 | 167 | 150 | 105 | 76% | 10% |
| bills, shrink: 7,053 | 421 | 450 | 76 | 53 | 27 | 382 | 127 | 141 | 66% | 33% |

- **What got cheaper.** With no rescale, a worker under bills reads about 45 MB/s where it read 82, and two of three such runs stayed under 300 ms. In a herd's shrink an event costs a receiver 19 to 21 µs, against 23.
- **What did not change.** A full engine still runs for at most 0.65 of the time, and stands in the run queue for 0.25 to 0.5. A receiver under bills is busy for three quarters of the time even on a sound host.
  So one that loses a third of its processor falls behind for a minute. The fleets with bills had no spare during a shrink.
- **Copies still compete with late events.** In the rows above they took 52 to 329 ms while the engine was full.
- **The 12,804 was a move on top of a move.** A spare had just taken a slow worker's whole share under bursts, and was 5 s behind with its files still landing. The grow then made it a source too.
- The collector takes up to a quarter of a full worker's machine, mostly outside its pauses.

**Drains.** In three fleets a worker got SIGTERM under the public load. The worst seconds were 530, 1,096 and 1,869 ms, with the relay at 50, 50 and 481.
Each spare had joined only 30 s before, and **was still warming up**, so these are the figures for a cold one. It took 11,000 fetches a second at first, while its compiler took 520 to 600 ms.
None of the three workers had left when the load ended a minute later, since [a drain stays](../decisions/a-drain-that-stays.md) while events fetch from it.

## What stands in the way
1. **One thread gets two thirds of a core.** Raising the engine's priority by ten steps gave it 551 ms for 531, and idle priority for the background threads 567. That was one full worker, with two seconds for each way, so it only suggests that priorities are no cure.
2. **A receiver's events cost 1.5 to 3 times as much** while its new keys arrive. At the calm cost, a herd would fit.
3. **A host that withholds 30 to 50%** is too slow for a hard move, and no such worker was replaced during one. Such machines are also the long tail of the fleet's copies.
4. **A restart of everything** waits half a minute for the controller's search of the outputs.

Later runs have the same tables for [the cost of a miss](the-cost-of-a-miss.md), for [a tenth in three zones](a-tenth-in-three-zones.md) and for [workers with a million meters](a-worker-with-50-gb.md#third-run).
