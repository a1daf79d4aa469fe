# A worker with 50 GB

**The question.** At 10 TB a worker has 50 GB, and its disk may be smaller. State beyond the disk has only been tried with megabytes.
Does such a worker keep up, move and fail over? One machine has no room for that state in the store and on two workers.
The smallest cluster that answers it has three workers, one broker, a loader, a controller, and six stores for their disks.

## First run
The bundled job at `e981afc6`, with 1,050,000 meters and 15,000 events/s on one worker of 4 cores and 16 GiB. Its disk had room for 23 of the 49 GB. The run was given up before its last checks, with no wrong answer until then.

| step | result |
| --- | --- |
| an import in 8 partitions, in three shards | Two shards filled their scratch disks, as the manual says they would. It passed in 39 partitions |
| with the default heap of 2.6 GiB | 3,000 events/s for two minutes. That heap suits a fifth of these keys, so we restarted the workers with the limit raised, as the manual advises |
| after that restart, with the disk intact | Each cold key cost 4.4 misses and 1.3 reads of the store. The worker kept up after 4 minutes, and had caught up after 6 |
| warm | a steady p99 of 158 ms, and 218 in the worst second of a quarter hour |
| 1 → 2 workers | 474 ms in the worst second; 23 GiB landed in 146 s |
| the first worker is killed with its disk, in the shrink back | A cold spare got all the keys. It handled 2,000 to 3,000 events/s for the two minutes that we watched |

## Second run
**The question.** The kill came after three minutes of moves, during which no working set is saved. Does a worker that dies in calm fail over any better, and is every answer right at the end?

The same sizes at `ba815989`, with the large heap from the start and no aged day. All 17,510,089 answers were right. The grow landed after 147 s and the shrink after 89. After the kill the longest wait was 78 s, and the spare caught up in about three minutes.
The steady p99 was 1 s, and the grow's worst second 1.8. The broker waited for its host for 38% of the time, and the loader's host withheld 59%.

The kill came 80 s after the shrink. This time 33 of the 40 ranges filled their caches from a saved working set, within 9 s. The spare still handled only 6,000 to 10,000 events/s for its first 100 s, while it copied 23 GB.
That is three times the first run's rate. [Small reads of the store](../decisions/reading-the-store.md) had also become cheaper, so we cannot say which helped. We did not find what the remaining misses were for.

## Third run
**The question.** Since then, saved sets are complete, and [several heirs share a dead worker's keys](../decisions/a-failover-in-one-round-trip.md). A million sparse meters now wait 2.0 to 2.5 s on one machine.
Is that so with the real 50 GB, on separate machines? And what do 2 → 3 → 2 workers of that size add to p99?

**The smallest cluster that answers it** has two workers with a million meters each and four spares, so that five survive a kill. They have 4 cores each.
With 3 brokers of 2 cores, 8 stores, a controller and a loader, that is 43 cores. We estimate 40 minutes, or 29 core-hours.

One run of the plain job at `4d68e1e61`, with default settings and `-XX:ErgoHeapSizeLimit=31g`. [A table](a-worker-with-50-gb-seconds.csv) has each second. **All 76,660,102 answers were right.**

    machine start ... --partitions 120 -- moves-share --meters 2000000 --rate 30000 --workers 2 --peak 3 --traffic zipf:0.8 --aged-days 0 \
      --cases public --steps control,grow,shrink,hold --control 30s --warm-up 150s --longest-move 300s --bill 20000 --until-file end \
      --jar plain-job.jar --generator com.kestrel.metering.History

The plain job's million meters take **68 GB, and a worker's disk held 23**, so two thirds of its state were only in the store. We could not get larger disks. The stores were eight S3Proxy servers of one core, which answer sooner than S3 but send only about 100 MB/s each.
A worker had 15,000 events/s, as in `bench/lost-disk`. At 10 million events/s it would have 50,000. **Stolen** is the percentage of processor time that hosts withheld, as median and worst.

### Getting there
It cost 43 core-hours, against the 29 that we had estimated.

- **The first import failed**, in 72 partitions. A shard has 23 GB, and all six filled their scratch disks. In 120 partitions they passed with no room to spare.
- **The cold start took eleven minutes**, with a longest wait of 492 s. The warm-up has every meter report, and an imported history has no saved working set.
  Each worker handled 4,450 events/s, with about one read of the store for each. Its readers took 1.3 cores, its machine was 71% busy, and the stores' 60%. Hosts withheld 2% from the workers.

### The moves
The steady p99 was 319 ms and the typical event 158. The relay's p99 was 395, so that is the brokers and the loader. A stretch with no rescale added 76 ms.

| | 2 → 3 | 3 → 2 | the limit |
| --- | --- | --- | --- |
| added to p99, ms | 353 | **13,672**; 213 in the first 31 s | 0 |
| the relay's p99 in that second | 236 | 324 | |
| longest wait, s | 1.4 | **16.8** | |
| shares carried, s | 0.4 | 0.5 | 0.05 |
| working set come, s | 5 | not told apart | 2 |
| last byte landed, s | 158 | **295**, with a failover | 41: 18 GB on the wire, at the 439 MB/s that an importer sent |
| stolen: workers; stores; loader | 4, 10; 5, 7; 23 | 3, 22; 8, 15; 11 | |

With one or two receivers there is no tail. The new owner took 26 of its 44 GB, which filled its disk. Its engine ran for 485 ms a second, was queued for 129 and idle for 336. Its copies took 467, and its machine was 51% busy.

**The shrink broke the promise.** After 31 s one store stood still for about 13 s, with its core full and 23% stolen. Every worker said that the store hung, and ranges whose files had no local copy waited for it.
After 64 s a receiver's disk stalled for 6 s, and it was fenced. Its ranges went to four heirs, and back to it when they had had them for 150 s.

### Three kills
Each time the larger worker got `kill -9`, and its disk was deleted once it was dead. `status` had said that all its sets were saved, and the spares were warm.
The five heirs were four empty spares and the other worker, which had 870,000 to 930,000 meters of its own and a full disk.

| | first | second, at a quarter hour | third | target |
| --- | --- | --- | --- | --- |
| the dead worker's meters; GB | 1.07 million; 73 | 1.13 million; 77 | 1.12 million; 77 | |
| **longest wait at the kill, s** | **4.9** | **9.0** | **4.6** | 2: **missed** |
| the same on each of the four spares | 2.2 to 4.0 | 3.8 to 5.3 | 2.0 to 3.6 | |
| longest wait in the next 150 s | **36.5** | **36.0** | 3.3 | |
| seconds of those with a p99 over 500 ms; the relay's | 134; 42 | 157 of 159; 80 | 71; 51 | none after 10 s: **missed** |
| back at two workers, with all landed, s | 312 | 443 | not watched | |
| stolen in the first 10 s: workers; stores; loader | 7, 28; 10, 30; 28 | 11, 23; 14, 41; 2 | 10, 46; 9, 27; 16 | |

| s after the kill: half, 90% and last of the ranges | first | second | third | [the limit](../decisions/a-failover-in-one-round-trip.md#where-the-time-went) |
| --- | --- | --- | --- | ---: |
| fenced | 0.25 | 0.11 | 0.18 | 0.08 |
| begun | 0.6, 0.6, 0.6 | 0.5, 0.6, 0.6 | 0.4, 0.6, 0.6 | 0.11 |
| journal read | 1.3, 1.7, 1.7 | 1.2, 1.6, 1.6 | 1.2, 2.3, 2.4 | 0.18 |
| set installed | 1.9, 2.4, 2.8 | 1.6, 3.0, 3.0 | 1.7, 3.1, 3.2 | 0.33 |
| first commit | 1.9, 2.5, 3.1 | 1.6, 3.0, 3.6 | 1.7, 3.1, 3.3 | 0.36 |
| caught up with its input, for the first time | 2.6, 4.2, 5.4 | 5.5, 9.8, 10.4 | 2.1, 3.7, 4.8 | 0.38 |

All 200 ranges restored a saved set, of about 600 MiB in each kill. From the kill to the fence took 0.1 to 0.25 s, where it had taken 0.7 to 1.2 on one machine. These heaps had huge pages, and the files outlived the process.

| ms a second in the first 5 s, over the three kills | engine runs | is queued | readers | collector | machine busy | disk wait |
| --- | --- | --- | --- | --- | --- | --- |
| a spare | 210 to 330 | 70 to 180 | 180 to 590 | 80 to 270 | 31 to 53% | 0% |
| the other worker | 540 to 630 | 180 to 200 | 440 to 470 | 200 to 260 | 59 to 66% | 15 to 17% |

**The last to catch up was the other worker each time.** It took as large a share as a spare, on top of its own load, and its host withheld at most 6%. The spares mostly waited, for the journal and then for the store.
One spare was as late to commit in the third kill, and had lost 42% to its host.

In the second failover's move back, the receiver's disk stalled for 6 s, and it was fenced too. That is why it took 443 s.

### What stands in the way
1. **The heirs copy from one store server at a time, and events' reads queue there.** In every kill the first server sent about 100 MB/s with its core full for 80 s, then the second did, and then the third. The others often sent 1 MB/s.
   So only 24 to 38 GB came in 150 s, where eight servers could have sent all of it. The two waits of 36 s came while the second server was full, and in one of them the worker logged that a read was overdue.
   Each range copies one file at a time in the same order, and the files are imported ones. We suspect that this order also decides their server, but did not trace it. One real bucket has no such servers, so this may overstate the waits.
2. **A worker whose disk is too small needs the store all the time.** The other worker made 640 to 1,500 reads of it a second, though only 30 to 75 were for misses. So its own keys waited those 36 s too, where the worst spare's waited 25 s once, and otherwise 5.
   The planner gives it an equal share. Four spares without it should have done better, but that was not tried.
3. **Half of the ranges commit after 1.6 to 1.9 s**, which leaves no room under 2 s when the brokers' p99 is 0.3. The journal's read takes 0.7 s of that, and the sets 0.4 to 0.6 more.
4. **A quarter hour doubles the wait.** A spare had 220 to 345 misses a second, against 50 to 140, and half of the ranges caught up 3 s later.

After `move-deadline` the job takes the failover for landed, and plans its return to two workers. It had then copied a third to a half.

**Wrong guess.** We took the first seconds for the question. They are 9 to 17 times shorter than the 78 s, and the minutes after them are now the worse part.
