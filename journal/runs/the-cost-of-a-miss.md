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
