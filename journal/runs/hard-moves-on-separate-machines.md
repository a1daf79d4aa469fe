# Hard moves on separate machines

**The question.** On one machine, a burst of late readings in a move fell from 7 s over its control to 0.2 s once fetches were rehearsed
and batched. That machine has no real network, a tenth of the state, and a host that withholds CPU. Does the gain hold at 10 GB a worker on
two cores each, with a job written from the docs? What is the next bottleneck there?

**The smallest cluster that answers it** is one fortieth of the fleet: 8 workers of 2 cores, 3 brokers, 6 stores (for their disks), a
controller and a loader. A case takes about seven minutes, so two such fleets run side by side, each with its own cases.

## First run
The plain job on `828bf9d5`, with only the rehearsed fetches. One run each; the figure is the p99 of the worst second, in ms.

| case | no rescale | grow 5 → 8 | shrink 8 → 5 |
| --- | ---: | ---: | ---: |
| public | 184 | 2,251 | 1,493 |
| orders | 241 | 13,681 | 4,309 |
| bills | 14,017 | | |

Each new owner had both cores full for up to ten seconds. So the next question is what it spends them on, with the new pacer, warm-up
and working sets in place and a profiler on every worker.

## Second run
At `7d577a40`. It found a bug that no simulated or short run could: an idle spare never heard the answers to its pings, so it went
[on probation](../decisions/slow-workers.md#wrong-guesses), and both grows began with seven workers. One fleet's grow never ended.

| case | no rescale | grow | shrink |
| --- | ---: | ---: | ---: |
| public | 1,134 | 1,397 | |
| bursts | 1,715; it was 4,989 in the first run | 1,298 or more | 4,440 |
| bills | 35,258 | | |

A new owner's machine was only 50 to 85% busy, but its engine thread was full of misses, at about 77 µs each. The pacer had slowed the keys'
briefs to 4 MB/s for 12 s, so nearly every key came by a miss. The search for held monitors at each park took 15% of that thread.
With no rescale, prefetches took the cores as a quarter hour began. We did not find why the bills were so late.

## Third run
At `d2b60678`, in which briefs are [never slowed](../decisions/first-seconds.md), prefetches wait for spare time, and a cold key's usual pages are loaded
before its call. By the profile, a brief costs far less than a miss, so we expected a floor of 80 MB/s to beat the 14 that was built. Each fleet had one.

| case | floor | no rescale | grow | shrink |
| --- | ---: | ---: | ---: | ---: |
| public | 14 MB/s | 178 | 186 | 163 |
| public | 80 MB/s | 218 | 1,773 | 455 |
| bills | 14 MB/s | 465 | 1,186 | 2,685 or more |
| orders | 80 MB/s | 2,361 | 2,212 | a broker's machine was lost |

That guess was not borne out, so 14 stays. It was not a fair trial either: one new owner of the second fleet lost 19 to 32% of its cores to its host
in those seconds. The higher floor only ever reached 33 MB/s. On old owners, G1's refinement threads took 13 to 26% of the process's time.

While the history was loaded, both jobs were overloaded and made a plan to spread hot ranges. Its copy then crawled until the backlog was gone, so it did not help.
None of these three runs was taken to its end, where the last answers are checked.

## Fourth run
At `e911c0f1`, with default settings and no profiler, and five cases for each fleet.

| public | no rescale | grow | shrink | shares carried, s | landed, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| first fleet | 206 | 449 | 247 | 0.56; 0.44 | 142; 85 |
| second fleet | 183 | 405 | cut short | 0.29 | 117 |

Five of the virtual machines were then lost, among them a store of each fleet. Those stores have no replicas, so neither run could go on.
That leaves the question whether a run at this size ends with every answer right. One fleet and the public load are enough for it.

## Fifth run
The same build on new machines. **All 38,997,614 answers were right**, with 20,000 bills at the end. The loader's host withheld 24% of its processor time.

| public | worst second's p99 | the relay's in that second | added to the steady 309 | shares carried, s | landed, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| no rescale | 1,407 | 321 | 1,098 | | |
| grow | 410 | 490 | 101 | 0.87 | 105 |
| shrink | 523 | 635 | 215 | 0.37 | 140 |

Over the three runs of this build, a grow added 255, 308 and 101 ms to the steady p99. That keeps the promise of 500 and misses the aim of 100.
The relay shows that much of it was the brokers', so quieter hosts are needed to judge the aim. The 1,407 with no rescale was ours, and is not explained.

## Sixth run
**The question.** Since the fifth run, bills and the cache have been rebuilt, and one machine says that the hard cases add a few hundred ms. A tenth of the fleet said seconds.
What do a two-core worker's processor and disk do in those seconds, with 12 GiB on 8 GiB of memory? One fleet with a profiler on each worker answers that.

Neither this run nor the next was taken to its last checks. The hosts withheld up to 18% of a worker's time when we looked, and one worker lost 45% for a minute, to its host or its disk.

| build | case | no rescale | grow | shrink | landed, s |
| --- | --- | ---: | ---: | ---: | ---: |
| `45f636bb` | bills | 7,979 | 36,471 | over 10 s; cut short | 422 |
| `7de5b061` | bursts | 42,009 | 5,767 | 9,921 | 142; 745 |
| `7de5b061` | orders | 46,039 | 17,170 | 2,394 | 103; 140 |

So at this size the hard traffic overloads a two-core worker even with no rescale, which one machine does not show. The profiles had no single cause:

| seen | done |
| --- | --- |
| Under bills the engine took 68% of a core, local reads 30% and the collector 19%. A bill made two reads, so Linux read 115 KB for 67 | It makes one read |
| A source packed file pieces on its engine thread, which took up to 47% of that | Tasks pack them |
| A cold key cost about 100 µs of the engine, 16% of it in the search for held monitors | Its usual pages are loaded together, so it seldom parks. A cheaper search would have saved 8% at most, and was not built |
| The engine's thread stood in the run queue for 20 to 30% of the time | Keeping the other threads to the second core raised a full engine's share from 66 to 72%, in four alternations. That is too little to justify pinning threads in other people's containers |
| After the cold start, the worker that caught up first was given 9.4% of all keys, by the first fix of FL1. It alone then fell behind under bursts, which is the 42,009 | [Takers need evidence too](../decisions/what-a-plan-may-move.md) |
| That worker later copied at 4.7 MiB/s, long past its deadline, which is the 745 s | An overdue copy keeps its even pace while misses go on |
| After 17 minutes of bursts, the next quarter hour made every key on every worker miss twice, which is the 46,039. The orders began before all had settled | Pages that are used once [no longer evict the read-ahead](../decisions/around-a-miss.md) |

## Seventh run
The public load in three rounds on one job, at `2d4cf189` and with no profiler. **All 85,123,667 answers were right.**
The loader's host withheld 30% of the time that it wanted, and one broker waited for its host or disk for 29% of the time. Only the printed summary was kept.

| round | no rescale | the relay then | grow | the relay then | shrink | the relay then |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 737 | 1,176 | 825 | 1,461 | 696 | 1,242 |
| 2 | 322 | 379 | 543 | 261 | 252 | 253 |
| 3 | 323 | 401 | 713 | 165 | 422 | 216 |

The steady p99 was 194, so the median grow added 519 ms, which misses the promise. The first round's figures are the brokers'. The other two grows' are ours, and came in their first and sixth second.
So what is left of a public move is the new owners' first seconds. One of the spares waited for its host or disk for 14% of the time, and 65% in its worst second.

## Eighth run
**The question.** Everything that the sixth run showed has been mended, and none of it was tried at that size again. The cases `hot` and `herd` have never run there.
Which cases still overload a two-core worker with 12 GiB, and with what? Two fleets share the cases, with a profiler on each worker.

The plain job at `e981afc6`, one run of each case. **All 96,349,182 and 119,598,261 answers of the two fleets were right.** Their steady p99s were 87 and 92.

| fleet | case | no rescale | grow | shrink | landed, s |
| --- | --- | ---: | ---: | ---: | ---: |
| first | bills | 1,235 | 2,284 | 17,089 | 151; 254 |
| first | hot | 693 | 193 | 161 | 89; 95 |
| first | herd | 1,195 | 1,958 | 1,424 | 93; 90 |
| second | orders | 13,820 | 10,863 | 1,706 | 112; 135 |
| second | bursts | 7,971 | 5,792 | 15,294 | 134; over 300 |
| second | public | 11,608 | 4,723 | every process was restarted | 81 |

The second fleet was never sound. One broker lost half of its processor to its host for minutes, and one worker needed 1.7 times its peers' processor for the same work, with no stolen time to show for it.

| seen | done |
| --- | --- |
| A slow worker was replaced while the history was being sent. That plan went by the load of the moment, and left two workers with 1.4 shares for good | [A spare gets exactly the leaver's ranges](../decisions/what-a-plan-may-move.md) |
| On those two, the keys whose read-ahead did not fit half of the cache lost all of it, and missed together at the quarter hour. That is the 13,820 | [Such pages are cut short](../decisions/around-a-miss.md) |
| In a grow's first seconds it was the old owners that were full, with packing briefs. We had blamed the new ones | [Briefs are cheaper, and ranges change hands in turns](../decisions/moves-in-turns.md) |
| Under bills every pause of 50 ms halved the copy's pace, so the shrink missed its deadline | [A late copy yields only to events that are 150 ms old](../decisions/steering-a-copy.md) |
| The 17,089 was one worker whose host or disk took 13 to 28% of its time, with the copy already at its floor | nothing |

The restart came in the middle of the last shrink, as a rehearsal for [the whole fleet](the-fleet-on-separate-machines.md#the-whole-under-faults). The longest wait was 72 s, and the backlog was gone after 140 s.

## Ninth run
**The question.** The eighth run's fixes were tried on one machine, with a tenth of the state. What does the release add at full size, in each case? Two fleets share the cases again.
A third has [sick machines](../../bench/sick/README.md), whose waits have been measured only with little state.

The plain job at `ba815989`, with no profiler. Every answer of both fleets was right. Only the printed summaries were kept.

| the public load | no rescale | the relay then | grow | the relay then | shrink | the relay then |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| round 1 | 276 | 240 | 282 | 144 | 362 | 154 |
| round 2 | 458 | 268 | 887 | 88 | 1,152 | 46 |
| round 3 | 462 | 684 | 593 | 224 | 3,496 | 160 |

| the second fleet | no rescale | grow | shrink | in the eighth run |
| --- | ---: | ---: | ---: | --- |
| orders | 228 | 445 | 347 | 13,820; 10,863; 1,706 |
| bills | 330 | 610 | 2,234 | 1,235; 2,284; 17,089 |
| bursts | 222 | 396 | 788 | 7,971; 5,792; 15,294 |

- **No hard case overloads a sound worker any more.** Part of the gain for orders and bursts is the machines', since the eighth run's second fleet was sick.
- **The public shrink is worse than in the seventh run,** where its median was 422. Both bad seconds came within 6 s of the order, and on one worker. Its engine thread was never idle, ran for 68% of the time, and had about 2,000 misses a second.
  That machine waited for its host or disk for 7% of the time in the second round, and 20% in the third. We cannot tell whether the build or the machines made the difference. Turns are a suspect, since they have [no gain shown by themselves](../decisions/moves-in-turns.md).
- The first copy took seven minutes, so there was no time left for `hot` and `herd`.
