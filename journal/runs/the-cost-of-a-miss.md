# The cost of a miss, at one worker's true share

These runs follow [the first tables](where-the-time-goes.md), whose terms they use. Threads' times are in ms a second, of the 2,000 that two cores have.

**The question.** At `00a6ff5ef`, where does a worker's processor time go in the bad seconds of bills, bursts, a herd, and readings that each open a quarter hour? How much of it is the JVM's and the scheduler's?
And once misses are cheaper, does a rescale keep the 500 ms? One machine cannot tell, since its cores are faster, its memory holds every file, and its disk is shared.

**The smallest cluster that answers it** is a fortieth of the fleet: 8 workers of 2 cores and 8 GiB, 3 brokers of 3 cores, 6 stores, a controller and a loader. Several such fleets ran side by side.
Each ran the plain job with default settings: a million meters, 60 GiB of history, 75,000 events/s, and 5 → 8 → 5.

## Before
Each load was the first move of a fleet of its own. Half of the workers had a profiler. **All 278,672,923 answers were right.**
In brackets is the percentage that the host withheld from the worst worker and the worst broker, in the five seconds around that second.

| p99 of the worst second, ms | steady p99 | no rescale | grow | shrink | landed, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| herd | 91 | 119 (9; 2) | 2,107 (6; 1) | 543 (8; 1) | 171; 98 |
| bills | 615 | 773 (3; 63) | 1,522 (5; 60) | 2,249 (21; 63) | 151; 140 |
| bursts | 140 | 2,841 (17; 10) | 43,221 (37; 5) | 22,331 (25; 6) | 198; 191 |
| quarters | 92 | 148 (1; 2) | 103,154 (4; 29) | 59,638 (1; 2) | 196; 183 |

The fleet with bills had a sick broker. The one with bursts had a failover in its warm-up, whose files were still landing at the grow.
Three fleets went on to a second load, while we [changed their workers' scheduling](../decisions/the-jvms-share.md#scheduling-on-separate-machines). Their grows had 517 and 21,185 ms under a herd, and 121,176 under bills.

| s after the order: half; the last | herd, grow | bills, grow | bills, shrink | quarters, grow | the limit |
| --- | --- | --- | --- | --- | --- |
| order seen | 0.18; 0.19 | 0.15; 0.17 | 0.16; 0.18 | 0.12; 0.13 | 0.02 |
| shares carried | 0.22; 0.23 | 0.29; 0.37 | 0.40; 0.44 | 0.15; 0.17 | 0.05 |
| working set come | 3; 5 | 129; 134 | 81; 90 | 182; 193 | 0.4 |
| last byte landed | 78; 171 | 148; 151 | 138; 139 | 184; 196 | 22 |

With three or five workers, the 90th percentile is the last. The limits are [counted as before](where-the-time-goes.md#one-workers-true-share).

| | engine runs | is queued | is paused | is idle | compiler | collector | readers | copies | Kafka | machine busy |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| calm | 156 | 19 | 6 | 819 | 14 | 9 | 8 | 61 | 85 | 25% |
| bills, no rescale | 471 | 95 | 31 | 404 | 15 | 62 | 178 | 76 | 95 | 54% |
| bills, new owners until 90% had landed | 435 | 278 | 39 | 248 | 38 | 81 | 63 | 286 | 74 | 72% |
| bills, shrink: the worst second's worker | 643 | 254 | 110 | 0 | 141 | 234 | 100 | 105 | 76 | 83% |
| herd, grow: likewise | 574 | 323 | 83 | 20 | 398 | 170 | 1 | 81 | 90 | 88% |
| bursts, shrink: likewise | 575 | 348 | 60 | 17 | 1 | 202 | 118 | 247 | 85 | 84% |
| quarters, new owners until 90% had landed | 636 | 266 | 39 | 58 | 35 | 130 | 96 | 204 | 59 | 82% |
| quarters, receivers likewise | 712 | 194 | 43 | 51 | 16 | 167 | 109 | 163 | 73 | 80% |

**The machines compute.** They wait for the disk for 1% of the time. These are the largest parts of the profiles of a step's first 25 s:

| | the engine | its largest parts | other threads |
| --- | ---: | --- | --- |
| quarters, a new owner: 8,400 events and 11,100 fetches a second | 772 | looking for held monitors before a call parks 121, answers 82, the working set 54, requests 44 | G1 134, network 66 |
| quarters, an old owner: 5,100 local misses | 582 | reads on the loop 70, sweeping the cache 55, held monitors 40 | readers 197, of which 73 announce blocks |
| quarters, a source with no events | 403 | opening a flat key to answer 59, and flattening it again 42 | readers 213, network 83, compression 64 |
| 750 bills a second, no rescale | 518 | making lists 59, held monitors 33, the job's loop 25 | readers 190 |
| bursts, a receiver | 706 | the cells that calls change 54, sweeping 53, held monitors 45 | G1 175 |

- **Quarters are the hardest load, but only after minutes.** Misses rose from 0.05 to 0.5 an event as the meters walked out of their cached pages. So the control, which came first, flatters it.
- **The last ones had slow machines.** The herd's 2,107 ms and 171 s were one new owner that needed twice the processor time for everything, though its host showed only 2 to 8% stolen. The 43 s of bursts were one that lost 40%.
- **A slow spare says that it is warm too soon.** It does so after 40 s at the latest. A sound machine's compiler was quiet after 50 s, and the slow one's still took 500 ms a second after 70.
- The tunnel takes about 0.6 of a core from a worker that receives 60 MB/s. A real network would not.

## After
"Old" is `00a6ff5ef`. "New" is `440d74830`, with cheaper [local misses](../decisions/local-misses.md), [scans](../decisions/cost-of-a-scan.md), [fetches](../decisions/a-miss-in-a-move.md) and [collections](../decisions/the-jvms-share.md).
Each build imported the history itself, which took 60 GiB and 32. There was no profiler, and the steps were shorter:

    moves-share --cases bills,quarters --longest-move 200s --steady 20s --control 30s --aged-days 1 --warm-up 75s \
      --jar plain-job.jar --generator com.kestrel.metering.History

Fleets A to D ran the old build and then the new one, on the same machines. E and F ran no old build. So each load has three new runs, but only one or two old ones besides the table above.
**All 277,089,552 answers of the old build and all 432,420,559 of the new one were right.** All the runs of this page and of [the JVM's options](../decisions/the-jvms-share.md) cost 323 core-hours. A mistyped option wasted 21 of them.

**The hosts were much noisier than an hour before, and noisiest for the new build, which always ran second.** A star means that the relay took at least three quarters as long in that second, so the brokers explain it.
The last column counts the seconds whose p99 was more than 500 ms over the steady one. A high steady p99 flatters it.

| p99 of the worst second, ms | fleet | build | steady p99 | no rescale | grow | shrink | landed, s | late seconds |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| herd, first move | B | old | 103 | 359\* (19; 29) | 1,778 (37; 26) | 522 (30; 40) | 133; 107 | 10; 0 |
| herd, first move | B | new | 390 | 725\* (9; 47) | 688\* (33; 49) | 733\* (31; 40) | 120; 90 | 0; 0 |
| herd | C | new | 556 | 1,630 (37; 11) | 1,395 (41; 11) | 3,365 (43; 40) | 82; 83 | 3; 11 |
| herd, first move | F | new | 275 | 483\* (15; 33) | 451 (22; 28) | 611 (56; 10) | 90; 60 | 0; 0 |
| bursts | B | old | 103 | 478\* (3; 31) | 744 (38; 13) | 1,924 (13; 32) | 140; 144 | 5; 30 |
| bursts | B | new | 390 | 535\* (11; 42) | 850\* (55; 37) | 25,362 (22; 30) | 89; 145 | 0; 134 |
| bursts, first move | D | old | 395 | 4,903 (55; 8) | 2,016 (41; 24) | 2,386 (9; 2) | 141; 139 | 15; 13 |
| bursts, first move | D | new | 515 | 727 (35; 35) | 895 (28; 30) | 1,374 (46; 36) | 86; 104 | 0; 7 |
| bursts | F | new | 275 | 282 (5; 6) | 1,076\* (42; 61) | 663 (25; 6) | 135; 74 | 8; 0 |
| bills, first move | A | old | 131 | 829 (14; 37) | 2,478 (15; 25) | 42,598 (19; 3) | 155; 185 | 37; 196 |
| bills, first move | A | new | 167 | 1,202 (32; 22) | 1,962 (34; 52) | 2,154 (32; 10) | 130; 124 | 15; 67 |
| bills | D | old | 395 | 2,124 (8; 3) | 9,937 (44; 52) | 17,220 (49; 27) | 188; 181 | 152; 174 |
| bills | D | new | 515 | 44,401 (40; 20) | 19,431 (20; 21) | 17,039 (42; 33) | 144; 139 | 72; 78 |
| bills, first move | E | new | 565 | 1,913 (7; 56) | 8,241 (40; 50) | 27,918 (54; 45) | 140; 147 | 61; 157 |
| quarters | A | old | 131 | 4,923 (10; 64) | 106,299 (14; 38) |  | 201 | 212 |
| quarters | A | new | 167 | 949 (10; 5) | 148,898 (37; 10) | 88,408 (56; 39) | 152; 146 | 163; 156 |
| quarters, first move | C | old | 631 | 295\* (16; 36) | 92,340 (31; 18) | 86,770 (48; 11) | 201; 183 | 212; 194 |
| quarters, first move | C | new | 556 | 440\* (8; 42) | 1,931 (40; 36) | 46,203 (18; 10) | 149; 140 | 29; 150 |
| quarters | E | new | 565 | 4,518 (63; 32) | 21,578 (61; 31) | 54,100 (55; 32) | 152; 103 | 157; 113 |
| public | F | new | 275 | 393\* (26; 16) | 5,419 (28; 20) | 1,086\* (39; 51) | 134; 69 | 21; 5 |

We ended A's and C's old runs early, for lack of time. The benchmark stopped waiting for a landing after 200 s.
Before their runs above, E and F ran `5445afdfe` with the new collector options, and all 78,691,003 answers were right. Its grows and shrinks had 541 and 844 ms under bills, and 299 and 330 under a herd. A grow under bursts had 1,275.

**The 500 ms do not hold.** Of the new build's 24 hard rescales, 7 added less, and all of those were under a herd or bursts. The worst seconds show no sure gain, since one sick machine decides each. Processor time does show one.
These are means over all workers and the whole step, for the one or two pairs of runs on the same machines. They do not count the tunnel.

| µs an event: old → new | the engine | the whole worker | the collector |
| --- | --- | --- | --- |
| herd: grow; shrink | 19 → 16; 19 → 14 | 55 → 41; 63 → 46 | 2.8 → 1.3; 3.8 → 1.7 |
| bursts | 28 → 24; 26 → 24 | 66 → 54; 67 → 56 | 4.7 → 2.0; 5.1 → 2.7 |
| bills | 41 → 37; 39 → 35 | 94 → 74; 94 → 76 | 7.4 → 2.6; 8.1 → 3.5 |
| quarters | 68 → 56; 60 → 53 | 138 → 103; 133 → 98 | 16 → 5.1; 19 → 5.2 |

So **a move costs a worker 16 to 27% less, and its engine 9 to 25% less.** With no rescale the pairs show no sure gain but the collector's. State landed after 60 to 152 s, where it took 107 to over 200.

| the new build, s after the order: half; the last | herd, grow (B) | bursts, shrink (B) | quarters, grow (C) | quarters, shrink (C) | the limit |
| --- | --- | --- | --- | --- | --- |
| shares carried | 0.42; 0.42 | 0.33; 0.37 | 0.38; 0.38 | 0.28; 0.32 | 0.05 |
| working set come | 3; 3 | 40; 89 | 132; 144 | 119; 132 | 0.4 |
| last byte landed | 99; 121 | 72; 145 | 135; 149 | 138; 139 | 22 |
| until 90% had landed: the new owners' engine runs | 185 | 420 | 514 | 683 | |
| is queued; is paused | 112; 12 | 156; 28 | 199; 29 | 172; 35 | |
| is idle | 692 | 396 | 258 | 110 | |
| machine busy; stolen | 41%; 12% | 53%; 9% | 63%; 7% | 70%; 5% | |

## What stands in the way
1. **Quarters still fill a sound receiver.** In C's shrink the worst second's worker lost 2% to its host. Its engine ran for 763 ms and did 12,500 events, at 61 µs and half a miss each. For 15,000 it may take about 48.
2. **A host that withholds a third or more.** Bills need half of a sound engine, so such a worker falls behind for minutes. In A's grow under quarters, one old owner lost 41% and made the 148,898 ms, while its new owners kept up.
3. **A spare that is not warm.** D's 44,401 ms with no rescale were a slow worker's ranges going to a spare that had just started. Its compiler took 518 ms a second, and it did 4,300 events.
   F's grow under the public load had a new owner whose compiler took 620 to 740 ms a second just before the order, and 506 after it. That spare had said that it was warm.
4. **A full engine still queues for 170 to 350 ms.** [Keeping the other threads off its core](../decisions/the-jvms-share.md#scheduling-on-separate-machines) would give it a quarter more.

The run with 2 TB was not repeated.
