# Every run of the check of the promises

[The check](../../promises/README.md) judges [the list of promises](../../promises/LIST.md) from outside, with every node as its own process. This page and the later readings, up to [the fifth](fifth-reading-after-f82a90be.md), have every run, failed ones too.
No run is repeated to get a pass. Seconds are those of the storms. Unless a row says otherwise, a run had seven cores of a busy machine, so its latencies say nothing of PR8.

## The first runs, of `6bfbb9f`
| seed | seconds, or trap | verdict |
| --- | --- | --- |
| 1 to 6 | storms | Passed, with 2,032,197 acknowledged events and 334 faults in all. Seed 1 first failed PR42 and PR56, for a SIGKILL from outside and a jump of the machine's clock. The judge was corrected, and the same record was judged again. |
| 77 | storms | Passed, with 360,172 events and 61 faults. |
| 11 | `empty-voter` | **Failed** PR1, PR16, PR18 and PR19 in one run of two: bug B1. |
| 11 | `old-voter` | **Failed** PR1, PR4, PR16, PR18 and PR19 in both of two runs: bug B2. |
| 11, 12 | `forgotten-producer`, `forgotten-after-a-cut` | Both **failed** PR2, PR21, PR22, PR23 and PR33: bug B3. |
| | `kept-voter`, `remembered-producer` | These controls passed. `kept-voter` first failed PR2, because the check's own consumer read records again at the same offsets; the topics held each once. |
| | `frozen-through-replace` | Passed, on Kafka 4.4 and on 3.9. |

## Later runs
| build | seed | seconds, or trap | verdict |
| --- | --- | --- | --- |
| `6bfbb9f` | 9101 | 160 | Passed, with 253,571 acknowledged events, 89,246 reads and 47 faults. |
| `a7d61e6` | 9102 | 160 | Passed, with 244,138 events, 88,851 reads and 47 faults. |
| `a7d61e6` | 9103 | `old-voter` | Passed. The check's own consumer read 19,764 records again at the same offsets, which the judge allows, as in `kept-voter` above. |
| `a7d61e6` | 9104 | 160 | Passed, with 308,444 events, 123,085 reads and 37 faults. |
| `559b7dc` | 9105 | `empty-voter` | Passed. `6bfbb9f` failed this trap in only one run of two, so one pass proves little. |
| `9adbf15` | 9106 | `forgotten-after-a-cut` | Passed. |
| `9adbf15` | 9107 | 160 | Passed, with 273,348 events, 110,923 reads and 38 faults. The worst second of the shrink had a p99 of 1,282 ms, against 291 when steady; that second can include the storm's first fault. |
| `9adbf15` | 9108 | `forgotten-producer` | Passed. |
| `7595972` | 9110 | 80 | Passed, with 182,599 events, 86,134 reads and 31 faults. The worst second of the shrink had a p99 of 3,581 ms, against 364 when steady; that second can include the storm's first fault. |
| `55684cd` | 9202 | 160 | **Failed** PR16 and PR41: three minutes after its first storm, a range was still 7,126 records behind. Every answer was right, for 359,419 events and 20 faults. See [below](#seed-9202). |
| `55684cd` | 9203 | `frozen-through-replace` | **Incomplete.** The trap missed, since the new journal ended one record later than the worker expected. No promise was broken. |
| `55684cd` | 9204 | 160 | Passed, on a directory, with 353,316 events, 146,571 reads and 31 faults. |
| `55684cd` | 9205 | `old-voter` | Passed. |
| `55684cd` | 9206 | `forgotten-after-a-cut` | Passed. |
| `55684cd` and `6bfbb9f` | 9208 | 0 | Both passed. They ran side by side, to compare their times. |
| `55684cd` | 9209 | `frozen-through-replace` | Passed, and this time the trap hit. |
| `55684cd` | 9211 | `empty-voter` | Passed. |
| `55684cd` | 9212 | `forgotten-producer` | Passed. |
| `cda0e40` | 9202 | 160 | **No verdict.** It was stopped for lack of time after both storms, and its answers were not judged. This build changes a suspected cause of the failure above. |
| `cda0e40` | 9202 | 160 | Passed, with 23 faults. It had no warm-up and a quieter machine, so it does not settle the failure above. |
| `6bfbb9f` and `9d58f61` | 9214 | 0 | Both passed. They ran side by side on four cores each, to compare their times. A first start on `9d58f61` was ended after a few seconds, since the job did not compile for `6bfbb9f`. |
| `504c9d45` | 9301 | 80 | **Failed** PR16 and PR41: three minutes after its storm a worker was still 203 s behind, and it came to rest 51 s after the load had stopped. Every answer was right, for 418,144 events and 24 faults. Up to two other clusters shared its eight cores. |
| `504c9d45` | 9303 | `forgotten-after-a-cut` | Passed. |
| `504c9d45` | 9304 | `old-voter` | **Failed** PR2: Kafka's producer wrote 14 events to the input twice. That is bug [E4](../bugs/bug-E4-deposed-broker-makes-a-producer-repeat.md). |
| `504c9d45` | 9305 | `frozen-through-replace` | Passed. |
| `504c9d45` | 9306 | `empty-voter` | Passed. |
| `504c9d45` | 9307 | `forgotten-producer` | Passed. |
| `2486b8e7` | 9301 | 300 | Passed, with 401,565 events and 62 faults, on ten cores of a quiet machine. It was the check in its first form, whose job has no warm-up, so it does not explain that seed's failure above. The worst second of the grow had a p99 of 237 ms, against 73 when steady. |
| `047e970f` | 9304 | `old-voter` | Passed, now that E4 is fixed. |
| `047e970f` | 9322 | `empty-voter` | Passed. |
| `047e970f` | 9323 | `forgotten-after-a-cut` | Passed. |
| `047e970f` | 9324 | `forgotten-producer` | Passed. |
| `047e970f` | 9325 | `frozen-through-replace` | **Incomplete.** The trap missed, since no worker was given the partition of the new journal that it waited on. In those 400 s the brokers used four cores, which is unexplained. The same steps on one broker, with the counting job at 500 events a second, showed no node spinning: the broker used 23% of a core and loopback carried 1,997 packets a second after the replacement, against 20% and 2,003 before the deletion. Polling as the trap does added 11%. |
| with the last fix of K3 | 4801 | `trials=wrong-clock-at-start` | Passed, with `RATE=200` on three cores, 21,304 events and both wrong clocks. |

The controls have not been run on these builds. The runs of `55684cd` went two at a time on eight cores, which a full CI used too, at a load average of up to 180 on 32 cores.
Seeds 9202 and 9204 were so slow that each had one storm of 80 s, not two.

## The trials
Each of these shared eight cores with a run of `tidewater chaos`. The runs on `6bfbb9f` are there to show that the trials can fail.

| build | seed | trials | verdict |
| --- | --- | --- | --- |
| `9d58f61` | 9220 | all, with a storm of 30 s | **Failed** PR15 in `clocks`, with 79 late events ([E3](../bugs/bug-E3-idle-while-followers-stall.md)), and PR66 in `upgrade` ([E2](../bugs/bug-E2-trial-that-never-ends.md)). The check then lost the answer to its order to stop, and waited for the stopped job to be healthy, so it was ended by hand. That also broke PR16, PR41, PR52 and PR53 in its record, which was cut short. What it had of 303,414 events was otherwise right. |
| `9d58f61` | 9221 | `stop`, `wrong-clock-at-start`, `outage` | **Failed** PR35, PR36 and PR48 in the second: 47 timers fired early, and 660 calls saw state that had expired ([K3](../bugs/bug-K3-clock-jump-expires-state.md)). |
| `9d58f61` | 9222 | a first form of `cut-broker` | **No verdict.** It was ended before its fault, which would not have reached E3. |
| `9d58f61` | 9223 | `cut-broker`, `clocks`, `upgrade` | **Failed** PR15 in the first, with 13 late events (E3), and PR41 and PR66 in the last, where new code was not admitted in three minutes (E2). |
| `6bfbb9f` | 9224 | `outage`, `clocks`, `upgrade`, `stop` with `NO_STOP` | **Failed** twelve promises, among them PR34, PR35, PR36, PR48, PR64 and PR66. |
| `6bfbb9f` | 9225 | `large-reads`, `poison`, `backlog` | **Failed** PR26 and PR42, as a large view ended a worker. It got through the other two, so the backlog was then put into one partition and larger batches. |
| `6bfbb9f` | 9227 | `backlog` | **Failed** PR16 and PR41: it could not read one of the batches. |
| `504c9d45` | 9302 | all, with a storm of 30 s | **Failed** PR26: a view that is too large got only 503 ([E5](../bugs/bug-E5-large-view-times-out.md)). Every answer was right, for 154,744 events and 42 faults, and neither E2 nor E3 showed. |
| `504c9d45` | 9308 | `wrong-clock-at-start` | **Failed** PR36 and PR48: 125 calls saw state that had expired, which is what was then left of K3. No timer fired early. A second start of this seed, made by mistake, was ended after a minute. |
| `047e970f` | 9321 | all, with a storm of 30 s | Passed, with 124,024 events and 43 faults, beside a full run of the tests. |
| `5997ebed` | 9602 | `storm` of 30 s, `outage`, `cut-broker`, `clocks` | Passed, alone on three cores, with 34,203 events and 18 faults. This seed had shown [E12](../bugs/bug-E12-idle-behind-slow-writes.md), but this time the brokers' clocks made no write slow. |
| `3b868835` | 9602 | `clocks`, `cut-broker` | **Incomplete.** A broker's clock was put back by 600 s, and it refused about 700 of the check's events, since the job's inputs take no stamp that is over two minutes ahead. No promise was broken for the 21,180 that were acknowledged. The trial must allow for that limit. |
| `504c9d45` | 9312 | `large-reads` | **Failed** PR26 in the same way as seed 9302. It was run to record the errors' text. |
| `07fb7e4e` | 9701 | `upgrade` | Passed, with 29,757 events and 12 faults, on three cores. |
| with [X21](../bugs/bug-X21-lone-new-worker-is-never-used.md) fixed | 9702 | `upgrade` | Passed, with 44,749 events and 9 faults, on three cores. The drain into the lone new worker was refused until a second joined. |
| `2aaed424` | 9302 | `large-reads` | **Failed** PR26 in the same way, after the first fix of [E5](../bugs/bug-E5-large-view-times-out.md), on three crowded cores. No answer was wrong. |

## Runs of `tidewater chaos`
They are of `9d58f61` unless a row says otherwise. All but the one in CI shared eight cores with the check of the promises for most of their time, and the rest of the machine was full. None gave a wrong answer.

| options | seed | verdict |
| --- | --- | --- |
| `--job shop` | 867962 | **Failed** P5 twice and P7. Alone on its cores it caught up 102 s after its storm, of the 120 allowed. Once it shared them, its `joinAsOf` fell behind for minutes. The failure of P7 is [E1](../bugs/bug-E1-no-collection-while-a-savepoint-waits.md). |
| `--job shop --disasters --tls --duration 2m --rate 300` | 9401 | **Failed** P5 and P7. A JVM took up to 35 s to start, and the job caught up only once the load had stopped. At rest the store had 8.4 MB where 6.6 are allowed, for a savepoint of 0.45 MB. That was not traced, and may be [K20](../bugs/bug-K20-deleted-state-keeps-its-space.md) after the joins' backlog. |
| `--disasters --tls --duration 2m --rate 500` | 9402 | Passed, with 175,823 events and 17 faults. |
| `--operations --duration 2m --rate 500` | 9403 | Passed. |
| `--job shop --operations --duration 1m`, small | 9404 | **Failed** P5 and P7. It had not caught up 120 s after its storm, which ended in blocked outputs and their remedies, so its drills did not run. At rest the store had 4.4 MB where 3.9 are allowed, for a savepoint of 0.12 MB, as in seed 9401. |
| `--operation=slow-follower,small-batches --duration 10s`, small, on `504c9d45` | 9405 | Passed. |
| the options of seed 9404, with the fixes of Q8 and K65, on three cores at a load average of 85 to 130 | 9404 | **Failed** P15, in 1 of 42 checks: 678 results had not come 120 s into the drill with a slow follower, while some outputs took over 15 s to acknowledge. That is [E20](../bugs/bug-E20-silence-when-commits-slow-down.md). P5 and P7 held, with 171,407 events and 23 faults. |
| the options of seed 9401, in the same way | 9401 | **Failed** P5: 25,875 results had not come 120 s after the storm. They all came later. P7 held, with 76,318 events and 24 faults. |
| `--tls`, on `504c9d45` | 816141 | Passed. The same seed had failed P5 and P7 at a load average of 170, when the job did not start within 120 s. |
| the shop run of `ChaosIT`, in a full CI on about `dd3a7aa8` | 1 | **Failed** P5 at a load average of about 200: one starved worker was 2,914 outputs behind after 120 s. |

"Small" is `--rate 200 --meters 500 --reads 50 --max-workers 3 --controllers 2 --partitions 3`. The limit on the store falls with the rate.

## The runs of `8f8842b8`
They ran one at a time on eight cores, while other work kept the machine at a load average of 30 to 110.

| seed | seconds, trap or trials | verdict |
| --- | --- | --- |
| 9601 | 80 | Passed, with 182,941 events and 27 faults. |
| 9602 | all the usual trials with a storm of 30 s, and then `suspension` | **Failed** PR15 in `clocks`, with 6 late events ([E12](../bugs/bug-E12-idle-behind-slow-writes.md)). Every other answer was right, for 131,921 events and 50 faults. |
| 9603 | `old-voter` | Passed. |
| 9604 | `frozen-through-replace` | Passed. Nobody used the partition that the worker waited on, so the trap would have missed without its new padding. |
| 9605 | `forgotten-after-a-cut` | Passed. |
| 9606 | `empty-voter` | Passed. |
| 9607 | `forgotten-producer` | Passed. |
| 9608 | `new-release`, from `6bfbb9f` | **Failed** PR16 and PR41, by a fault of the new trap: the job stayed unhealthy for want of two topic settings that the changelog asks for, and the trap now sets them. No wrong answer showed in 274,349 events, though the last audit did not run. The two builds refuse each other's connections, so the new leader fenced every old worker after 20 s. |
| 9608 | `new-release`, with those settings | Passed, with 142,470 events. |
| 9602, on `e83822c8` | `clocks`, `cut-broker` | Passed, now that E12 is fixed. E12 depends on timing, so one pass proves little. |

The traps' controls and `wrong-clock-at-start` were not run.

These are of `tidewater chaos`, with the engine of that commit. Those with `--operation` were small, and had no storm to speak of.

| options | seed | verdict |
| --- | --- | --- |
| `--operation=compacted-and-forgotten,unclean-election,` and two more | 9660 | **Failed** P15, and so P1 and P7, by a fault of the new drill. After `resume-output` the job said that it would wait 602 s unless the topic's limit on old stamps was lowered, [as documented](../../docs/commands.md). The drill gave up after 120 s. It now lowers that limit. |
| `--operation=unclean-election,deposed-journal,quota-in-a-failover` | 9660 | **Failed** P1 and P15, by another fault of that drill: it took an input record for the repeat of an equal one, and left it out of the record. The other two drills met all their goals. |
| `--operation=compacted-and-forgotten,unclean-election` | 9660 | Passed, with both faults of the drill mended. |
| `--job shop --operation=deposed-at-a-cut` in its first form, on a build without the safeguard | 9661 | **Passed, and should not have.** The drill was sharpened. |
| `--operation=quota-in-a-failover`, on a build without the safeguard | 9662 | Failed P15, [as it should](../bugs/bug-K60-deposed-broker-never-caught-its-bug.md). |
| `--operation=compacted-and-forgotten`, on a build without the safeguard | 9663 | Failed P15, as it should. |
| `--job shop --operation=deposed-at-a-cut`, on a build without the safeguard | 9664 | Failed P10 and P5, as it should. |
| the same, with the safeguard | 9664 | Passed. The savepoint that was asked for under the deposed broker completed only once that was back. |
| `--operations --disasters --duration 1m --rate 500` | 9651 | Passed, with 213,535 events and 15 faults. |

There was no time for a plain run of either job, for `--tls`, for Kafka 3.9, or for the shop job with `--operations` or `--disasters`.

## The runs of `d6bfdf7a` and `34256098`
They ran one at a time on eight cores, at a load average of 40 to 140. All but the last rows came before [the leaders were spread](../bugs/bug-E21-one-broker-led-everything.md), so one broker may have led everything at their start.

| build | seed | seconds, trap or trials | verdict |
| --- | --- | --- | --- |
| `d6bfdf7a` | 9801 | all the usual trials, with a storm of 30 s | Passed, with 138,249 events and 42 faults. [E5](../bugs/bug-E5-large-view-times-out.md) did not show. |
| `d6bfdf7a` | 9802 | 240 | Passed, with 385,193 events and 56 faults. |
| `34256098` | 9803 | `forgotten-after-a-cut` | Passed, with 45,922 events. |
| `34256098` | 9602 | `clocks`, `cut-broker` | Passed, but the broker whose clock was 600 s behind refused nothing. |
| `34256098` | 9602 | `clocks`, twice | Passed in the same way. The first was run to find out why, and showed E21. The second had a first fix of it, which did nothing. |
| `34256098` | 9602 | `clocks`, with the leaders spread | **No verdict.** The check knew only one of the two exceptions that such a refusal has, and the run was ended by hand. |
| `34256098` | 9602 | the same, with that mended | Passed, with 12,973 events, and 585 more that were refused. |
| `34256098` | 9804 | `frozen-through-replace`, with the leaders spread | Passed, with 23,620 events. |
| `34256098` | 9805 | `old-voter`, with the leaders spread | Passed, with 32,607 events. |

These runs of `tidewater chaos` were of `34256098`, with storms of a minute, on five cores that other work shared. Both were small, and the second had `--rate 300`.

| options | seed | verdict |
| --- | --- | --- |
| `--job shop` | 9851 | Passed, with 30,664 events and 21 faults. |
| `--tls` | 9853 | Passed, with 42,365 events and 17 faults. |

There was no time for `new-release`, Kafka 3.9, or the shop job with `--operations --disasters`.

## The runs of `220b859a`
They ran one after the other on eight cores, beside a full CI, at a load average of about 20 to 70. These are the first storms with the leaders spread.

| seed | seconds or trials | verdict |
| --- | --- | --- |
| 9901 | 60 | Passed, with 128,933 events and 25 faults. |
| 9902 | all the usual trials but `large-reads` and `backlog`, with a storm of 30 s | Passed, with 110,287 events and 42 faults. No broker refused an event in `clocks`. There was no time for the other two trials. |

These runs of others failed shortly before. They are recorded as they were reported.

| build | run | verdict |
| --- | --- | --- |
| `5a70842a` | `ChaosIT`, with the shop job | **Failed** P7: a journal partition that no term had used kept its probes ([H22](../bugs/bug-H22-probes-in-unused-journals.md)). |
| `2038347b` | `chaos --job shop --kafka 3.9 --operation unclean-election --duration 10s`, seed 989609 | **Failed** to catch up after its storm, on four cores at a load average of about 100. It was still progressing, with 134,278 outputs to come, and was ended before its checkers ran. So nothing is known of its answers. |

## The runs of `2c11d9d9`
They ran two at a time on eight cores, at a load average of about 60 to 160 on 32 cores. p99 was 1 to 7 s before any fault, so they say nothing of PR8. No run lost data or gave a wrong answer.

| seed | seconds, trap or trials | verdict |
| --- | --- | --- |
| 10101 | all the usual trials, with a storm of 60 s | Passed, with 162,845 events and 57 faults. |
| 10102 | 160 | Passed, with 241,369 events and 29 faults. It was so slow that it had one storm, not two. |
| 10103 | `old-voter` | Passed, with 35,417 events. |
| 10104 | `empty-voter` | Passed, with 34,444 events. |
| 10105 | `forgotten-producer` | Passed, with 50,375 events. |
| 10106 | `forgotten-after-a-cut` | Passed, with 50,827 events. |
| 10107 | `frozen-through-replace` | Passed, with 34,460 events, and the trap hit. |
| 10108 | `wrong-clock-at-start`, `suspension` | Passed, with 36,074 events. |
| 10109 | `new-release`, from `6bfbb9f` | **Failed** PR42. A controller of the old build exited twice with 1, when it met a control record of a later format. [That is documented](../../docs/formats.md#versions), and the judge does not allow for it. Every answer was right, for 224,693 events and 11 faults. |
| 10110 | 300 | Passed, on a directory, with 678,196 events and 37 faults in two storms. Its second job took 152 s to come to rest, of the 180 allowed. |
| 10122 | 80 | Passed, on a directory, with 269,447 events and 28 faults. |
| 10123 | 80 | Passed, with 345,559 events and 25 faults. |

The traps below are new, and ran at 600 events a second, or 300 for seed 10118.

| seed | trap | verdict |
| --- | --- | --- |
| 10113 | `full-disks`, with `IMPORT=1` | Passed, with 47,139 events and 26 faults. |
| 10114 | `lost-control-log`, with `HEIR_PARTITIONS=9` | Passed, with 179,146 events and 26 faults. |
| 10115 | `lost-journal` | **Failed** PR16 and PR41. After the second `replace-journal` the job waited for a savepoint that needed the lost journal, which is bug TR1. It also **failed** PR56, by a fault of the judge: the job was called healthy 3 s after a partition had published results, and the judge dates those by their calls, which were over 30 s earlier. The judge was not changed. |
| 10116 | `lost-files` | Passed, with 66,350 events and 9 faults. |
| 10117 | `stale-brokers` | Passed, with 52,564 events and 4 faults. |
| 10118 | `journal-lost-in-a-savepoint` | **Failed** PR65. This trap is aimed at TR1. Once the savepoint was deleted, as `status` advises, the job came to rest in 17 s, and every answer was right for 22,012 events. |
| 10120 | `lost-journal` | **Failed** PR16 and PR41 after its first `replace-journal`, by TR1 again. Like seed 10115 it had no last audit, so no run has finished this trap. |

A second program judged the records of all these runs but the trials, for what the judge leaves out. It compared the offset of each acknowledgement with the log, and each event's watermark with the one that the log gives.
It required that no request reaches the service after the one that counted for the same or a later event of its key, that the offsets and epochs of reads never go back, and that a read comes from the owner that `status` names.
It also required that no plan's number is given twice, that a healthy status covers every key, and that two exports of a savepoint are equal. All that held. It first objected to seed 10102, since it had the size of the key space wrong.

The older traps' controls and Kafka 3.9 were not run. All 82 sentences of [the list](../../promises/LIST.md) were compared with the frozen one, and are unchanged. The exception to PR32 that is noted beside it remains.

## The runs among the last fixes
Testers of single fixes made these on three or four cores of a full machine. None lost data or gave a wrong answer.

| build | seed | trap or options | verdict |
| --- | --- | --- | --- |
| `2051aecf` | 10301 | `journal-lost-in-a-savepoint` | The job went on, but the trap counted as missed, since the answer to the savepoint's order timed out. It also **failed** PR56, for 1.5 s after the remedy. |
| `2051aecf` | 10302 | `new-release`, from `2c11d9d9`, on Kafka 3.9 | **Failed** PR16 and PR41: it was still catching up after three minutes. It also **failed** PR56, while one partition did under one event a second. Its cores were overloaded, which is the likely cause and is not proved. |
| `2051aecf` | 10303 | `tidewater chaos --job shop` on Kafka 3.9, with a deposed broker, a reassignment and a purged output | Passed. |
| about `6c1bc1d2` | 7 | `tidewater chaos --job shop`, for 45 s | Passed. |
| about `6c1bc1d2` | 10118 | `journal-lost-in-a-savepoint`, beside other runs | The savepoint failed, as it should. The run **failed** PR16 and PR41 after its last loss of every node, with about 30 JVMs on three cores. |
| about `6c1bc1d2` | 10118 | the same, alone on those cores | It came to rest, and **failed** PR56 for 1.7 s after the remedy. |

The last failure of PR56 was traced. The judge dates a partition's progress by its calls. The job had published 1,078 results 3 to 4 s before those statuses, from calls that were 52 s old, so its ranges had just moved and were rightly not called stalled.
Seed 10115 was the same, and seed 10301 looks so. The judge's rule was left as it is.

## The last runs
A tester who had written none of the code made these, each once. The first nine are of `d1e04943`, and ran side by side on a full machine. p99 was about 3 s before any fault, so they say nothing of PR8; [the benchmarks](cost-of-the-fixes.md#the-last-fixes) do.
After that build, the change of H22's trims and the refusal of TF4 were taken out again, and TG7, TG8, TJ1 and TJ2 were fixed. The last two runs are of `97af6600`, which lacks only the fixes of TJ1 and TJ2, in `JsonCodec`.

| seed | seconds, trap or trials | verdict |
| --- | --- | --- |
| 10501 | all the usual trials, with a storm of 60 s | Passed, with 152,012 events and 51 faults. |
| 10502 | 200 | Passed, with 406,284 events and 50 faults. |
| 10503 | `old-voter` | Passed, with 32,237 events. |
| 10504 | `empty-voter` | Passed, with 32,258 events. |
| 10505 | `wrong-clock-at-start`, `suspension` | Passed, with 34,772 events. |
| 10506 | `forgotten-producer` | Passed, with 45,980 events. |
| 10507 | `forgotten-after-a-cut` | Passed, with 45,889 events. |
| 10508 | `frozen-through-replace` | Passed, with 22,190 events. |
| 10509 | `new-release`, from `2c11d9d9` | Passed, with 138,053 events and 11 faults. |
| 10601 | `lost-journal` | Passed, with 60,360 events. The journal was deleted three times. |
| 10602 | `journal-lost-in-a-savepoint` | Passed, with 17,648 events. |

## The release checks of 0.2
A tester who had written none of the code ran `verify/release-checks.sh 80 0-31` on `b32923dc`, with `MINUTES=30`. Each run had four or eight cores of its own. [The script](../../verify/release-checks.sh) has each run's options.
Of its 53 runs, **42 passed, 7 failed and 4 were not run**. No result was lost, repeated or wrong in any of them.

| seed | run | verdict |
| --- | --- | --- |
| 8001 | `shop-operations` | **Failed** P5: 26,263 results had not come 120 s after the storm, on eight full cores. They all came. That is [K63](../bugs/bug-K63-unexplained-failed-runs.md#on-eight-cores). |
| 8002 | `shop-disasters` | Passed. |
| 8003 | `shop-tls` | Passed. |
| 8004 | `metering-operations` | **Failed** P15: 172 meters lacked results after 120 s behind a slow follower. An output partition took [one batch of 2,143 bytes in 5 s](../bugs/bug-RC1-checks-that-ask-too-much.md#small-batches-behind-a-slow-follower). |
| 8005 | `trims` | Passed. |
| 8006 | `trials-of-faults` | Passed. |
| 8007 | `storms` | Passed. Its p99 was 2.4 s when steady and 10.2 s in the worst second of the grow, so it says nothing for PR8. |
| 8008 | `changes` | **Failed** PR42 and PR52. The check [started two workers before their new topic existed](../bugs/bug-RC1-checks-that-ask-too-much.md#workers-that-start-before-their-topic-exists), and took [a late status](../bugs/bug-RC1-checks-that-ask-too-much.md#a-late-status-taken-for-a-lost-plan) for a lost plan. |
| 8009 | `trials-of-upgrades` | Passed. |
| 8010 | `metering-disasters` | Passed. |
| 8011 | `metering-tls` | Passed. |
| 8012 | `earlier-data`, from `f82a90be` | Passed. |
| 8013 to 8038 | `simulate`, for each of the 26 jobs | All passed, with 40 seeds each. |
| 8039 | `trials-of-remedies` | **Failed** PR16 and PR41: one range was still behind three minutes after the trial `backlog`. That is [RC3](../bugs/bug-RC3-slow-backlog-of-large-records.md). So its trials `blocked-output`, `poison` and `lost-input` were **not run**. |
| 8040 | `coming-home,slow-machines` | **Failed** in its set-up, before any job started. The script had put [a comma in the brokers' paths](../bugs/bug-RC2-comma-in-a-brokers-path.md). |
| 8041 | `small-disks,store-outage` | **Failed** in the same way. |
| 8042 | `dead-machines,shared-files` | **Failed** in the same way. |
| 8043 | `full-disks` | Passed. |
| 8044 | `lost-files` | Passed. |
| 8045 | `lost-journal` | Passed. |
| 8046 | `lost-control-log` | Passed. |
| 8047 | `stale-brokers` | Passed. |
| 8048 | `old-voter` | Passed. |
| 8049 | `forgotten-after-a-cut` | Passed. |
| 8050 | `frozen-through-replace` | **Not run**, for lack of time. The last free cores went to the runs below. |
| 8051 | `journal-lost-in-a-savepoint` | **Not run**, likewise. |
| 8052 | `empty-voter` | **Not run**, likewise. |
| 8053 | `forgotten-producer` | **Not run**, likewise. |

Each job's simulator seeds begin at 1,000 times its number: `LEDGER` 8013, `OUTPUTS` 8014, `STALLS` 8015, `OUTPUT_IDS` 8016, `MAINTENANCE` 8017, `PARTS` 8018, `WHOLE_RECORDS` 8019, `WORKING_SETS` 8020, `TURNS` 8021, `ROLLUPS` 8022, `ALARMS` 8023, `JITTERY_ALARMS` 8024, `REQUESTS` 8025, `POISON` 8026, `HANGS` 8027, `SAVED_LEDGER` 8028, `SAVED_ALARMS` 8029, `STOPPED_LEDGER` 8030, `STOPPED_ALARMS` 8031, `JOINS` 8032, `STOPPED_JOINS` 8033, `GROWING_JOINS` 8034, `GRAPHS` 8035, `TABLES` 8036, `GROWTH` 8037, `INPUTS` 8038.

These were then made by hand, on the same build and on cores of their own.

| seed | run | verdict |
| --- | --- | --- |
| 8040 | `coming-home,slow-machines`, in a path with no comma | Passed. |
| 8041 | `small-disks,store-outage`, likewise | Passed. |
| 8042 | `dead-machines,shared-files`, likewise | **No verdict.** The job had come to rest after both traps and after the loss of every disk. The run was then stopped for lack of time, and its answers were not judged. |
| 7307 | K63's `chaos --job shop --disasters`, small, on eight cores | Passed. It caught up 10 s after its storm. |
| 7201 | K63's `chaos --job shop --operations --rate 300` | **Not run**, for lack of time. |
| 8039 | `trials=backlog` alone, to compare the builds for RC3 | **Failed** PR16 and PR41 in the same way. |
| 8039, on `f82a90be` | the same, with that commit's check, since today's job does not compile for it | **Failed** PR16 and PR41 in the same way, with 6,492 records left. |

The same tester read the last changes to `ScopeFinder`, `Restarts` and the collection of scatter notes, and found no fault. No test would notice if a note were deleted before the control log had confirmed it.

## The runs of `304bd8cc0`
| run | verdict |
| --- | --- |
| `check.sh 841001 30 changes` | **Failed** PR52 and PR53, which is [PE1](../bugs/bug-PE1-status-from-a-replaced-leader.md). |
| `check.sh 841002 0 dead-machines` | Passed. |
| Twelve changes of the graph under faults, and a storm with ten extreme settings | Passed. |
| Unclean elections of an output and of the journal, and a growth while all workers were paused | **Blocked**, since the tester's scripts did not follow the advice. On a later build another tester followed it, and all three jobs ended healthy and right. |
| `demo` on two cores | Right answers, but its grow added **508 ms** to p99. |

After a full restart one of four ranges changed its worker, which was not traced. PR14, PR18, PR45, PR51, N27 and N51 were not checked.

## The runs of `fb10c154e`
The product has changed since only by the fix of OY1. **These runs shared their cores by our mistake**: two sets of them and the whole test suite ran at once. None showed a lost, repeated or wrong result.
The seeds from 8042 on are those of `release-checks.sh 80`, and three higher than in the checks of 0.2.

| run | verdict |
| --- | --- |
| `check.sh 851001 60`, with `RATE=300 SHRINK=4` | Passed. Its p99 was 4.3 s in the grow, so it says nothing for PR8. |
| 8001, `shop-operations` | **Failed** P5: 293,829 outputs had not come after 120 s. Other work had 64% of its cores meanwhile. |
| 8004, `metering-operations` | **Failed** P5: 328 meters lacked results after 120 s. Other work had 51% of its cores. |
| 8008, `changes` | Passed. A second run was stopped for lack of time. |
| 8042, `trials-of-remedies` | **Failed** PR16 and PR41 after `backlog`, while `status` said that workers were denied the processor. It also failed PR26, as in E5. A second run got past `backlog`, and was stopped for lack of time. |
| 8043, `coming-home,slow-machines` | Passed twice. |
| 8044, `small-disks,store-outage` | **Failed** PR16 and PR41 after `small-disks`, with the same status. A second run got past that, and was stopped. |
| 8045, `dead-machines,shared-files` | Passed. A second run was stopped. |
| 8053, 8054 and 8056 | Stopped for lack of time, with no verdict. 8055 was not run. |
| The 58 scripts of the outside test of d85756c7 | None showed its bug. Those of BK3, KN1, KN2, KN3, KN5 and KN11 give no verdict, since the job now refuses or asks. |
| The README's two commands, from a fresh clone | The demo passed. Of 2,737 tests one **failed**, since the README did not list BX3 yet. |

A first attempt at all these ran nothing, since a test did not compile.

Seven release checks were then run once more. On cores of their own, 8042, 8044, 8053, 8054, 8055, 8056 passed. 8004 **failed**. 8004 broke P15 behind a slow follower, probably as in RC1. It also broke P14, which is new and untraced: status said healthy while a partition had given no result for 42 s. Its answers were right. 8001 was not run again. `verify/rolling-upgrade.sh` from d85756c7 at level 1 passed on the final code.

## A hundred workers
`tidewater chaos --seed 10401 --min-workers 60 --max-workers 100 --partitions 128 --duration 100s --patience 4m` ran once, on `d67a7433`, with 101 worker processes on 18 cores. It **passed**, with 178,675 events and every answer checked.
It had 17 faults, 15 of them during a move, among them the death of a third of the workers and a pause of all. Nine rescales took effect, and the job caught up 46 s after the storm. Many orders timed out, and its state was small, so this says nothing of latency.

## Seed 9202
The job was slow, and never stuck. Its ranges took 110 s to land after the storm, by when it was 110,000 events behind. It then did about 2,500 a second while 1,000 arrived, and came to rest 7 s after the limit, once the load had stopped.
Its processes were short of cores: the workers logged stalls throughout, and p99 was 1.8 s before any fault. The other suspect is [the search for monitors](../bugs/bug-K18-parked-inside-synchronized.md) at every wait of a call, which `cda0e40` made cheaper.
On that build the same seed came to rest 2 and 8 s after its storms. But it was the only run on its cores, at a load average of about 40, so this does not say which of the two was to blame.

## The time to recover from the loss of every node and disk
It was 24 and 25 s on `6bfbb9f`, 19 s with seed 9102, and 37 to 53 s with seeds 9104, 9107 and 9110. On `55684cd` it was 88 and 74 s after the storms, and 28 to 60 s after the traps.
On `cda0e40`, on the quieter machine, it was 48 s in mid-move under load, and 50 s at the end.

Of the 88 s, 13 went on starting eight JVMs and 8 on the controller's wait before it fenced the old workers. Then the ranges took 60 s to land. Even ranges of 33 KiB took 50 s, so the pace of transfers was not the limit.
The logs do not say whether they waited for the journal, the store or only a core.

To tell the build from the machine, both builds ran seed 9208 on the same eight cores, from the same moment.

| | `6bfbb9f` | `55684cd` |
| --- | ---: | ---: |
| at rest after the loss of everything | 72 s | 69 s |
| at rest after filling | 31 s | 41 s |
| after the grow | 40 s | 39 s |
| after the shrink | 10 s | 34 s |
| p99 when steady | 2.6 s | 4.9 s |

So the old build recovers as slowly on a crowded machine. The new one may need more processor time for an event, which one pair of runs cannot settle. Its shrink came while the other run restarted all its nodes.

Two more comparisons were made with `9d58f61`. In the first, seed 9214, the builds ran side by side on four cores each. In the second they ran one after the other on eight cores, and lost everything twice just after filling.
Other work filled the rest of the machine in both.

| | `6bfbb9f` | `9d58f61` |
| --- | ---: | ---: |
| four cores: at rest after the loss of everything | 76 s | 97 s |
| four cores: events sent by then | 141,852 | 169,294 |
| eight cores: at rest after filling | 8.5 s | 5.7 s |
| eight cores: at rest after each loss | 30 and 28 s | 39 and 39 s |
| of the second loss, until the new plan | 12 s | 18 s |
| from then until all had landed | 17 s | 22 s |
| the brokers' processor time in it | 22 s | 36 s |

Both times the new build was about 30% slower, but no step of it stands out, and Kafka's brokers slowed down as much. The machine's speed changes with its other work,
so the builds were then run in pairs, from the same moment on the same eight cores. These runs only filled the job and lost everything twice, and were not judged.

| pair | at rest after filling | after each loss |
| --- | ---: | ---: |
| `6bfbb9f` | 7.9 s | 33 and 32 s |
| and `9d58f61` | 11.6 s | 28 and 39 s |
| `9d58f61` | 19.7 s | 54 and 41 s |
| and `504c9d45` | 25.0 s | 49 and 43 s |

So recovery is not measurably slower, and one build takes 28 s or 54 s as the machine allows. Filling was slower on the later build of each pair, and its workers used about a fifth more processor time for it; two pairs cannot settle that.

The shop job was compared in the same way, with the options of `ChaosIT` and two trials on the same cores. It caught up after its storm in 112.5 s on `9d58f61` and in 101.0 s on `504c9d45`, and both runs passed.

## Whether the judge of the trials can object
`check.sh doctor` spoiled the record of seed 9302 in 18 ways, and the judge named the right promise each time. The reads of E5 were first taken out of that copy, since it must start from a record that passes.
