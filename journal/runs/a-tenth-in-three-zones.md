# A tenth of the fleet in three zones

**The question.** A zone has been lost only in the simulator, and on one machine with 170 MB a worker. With gigabytes on each worker and uneven traffic, do results flow within 10 s of a relay's, and is the backlog gone in three minutes?
Does a restart of everything cost at most 30 s more than the relay, and copy under 2% of the state? How many of the workers' bytes go to a broker in another zone?
One machine has no disk for 185 GB in the store and again on the workers, and no cores for 300,000 events/s.

**The smallest cluster that answers it** is the stand-in itself: 32 workers of 2 cores, 6 brokers of 4, 2 controllers of 2, 2 loaders of 6, and 22 stores of 1, for their disks. All but the importers and the stores are added when they are needed.
We estimate 10 minutes on 62 cores, 7 on 102 and 25 on 130, which is 77 core-hours.

## The run
One run of the bundled job at `4d68e1e61` with default settings, for 63 core-hours. [A table](a-tenth-in-three-zones-seconds.csv) has each second. **All 305,646,032 answers were right.**

    machine start ... --zone ZONE --partitions 32 -- moves-share --meters 4000000 --rate 300000 --workers 20 --peak 32 --traffic zipf:0.8 \
      --aged-days 1 --cases public --steps control,grow,hold --control 30s --warm-up 90s --longest-move 200s --bill 40000 --until-file end

The state was 194 GB, so a worker had 9.7 GB before the grow and 6.1 GB in the faults. Each zone had two brokers, one of them a voter. There were three spares.
The stores and the loaders were in no zone. We added no delay between zones, and the least round trip was 2 ms. The hottest key had 3,000 events/s.

After the grow came a restart of everything, the loss of a zone, and a second restart without that zone. No quarter hour began in any of them.
**Stolen** is the percentage of a machine's processor time that its host withheld, as median and worst of the machines. For a fault it covers the first minute.

| | measured | the relay | target | stolen: workers; brokers; worst loader |
| --- | --- | --- | --- | --- |
| steady p99 | 321 ms | 456 | | 6, 23; 8, 32; 30 |
| added with no rescale | 155 ms | 718 in that second | | 5, 43; 5, 38; 10 |
| added by 20 → 32 | **807 ms**, and 309 in its first 10 s | 59 and 679 in those seconds | 500: **missed** | 8, 49; 12, 23; 20 |
| a lost zone: longest wait | 32 s | 31 and 60 s | 10 s more: met | 4, 46; 4, 8; 24 |
| p99 is under 500 ms again after | 57 s | 60 s | 180 s: met | |
| a restart: longest wait | 36 s | 16 s | 30 s more: met | 3, 43; 7, 9; 19 |
| state copied | 0.13% | | 2%: met | |
| a restart in two zones: longest wait | 64 s | 32 and 63 s | 30 s more: met only against the slower relay | 2, 40; 3, 4; 22 |
| state copied | **3.8%** | | 2%: **missed** | |
| journals' bytes that went to another zone | **82%** | | 10%: **missed** | |

Each loader has its own relay, so a row has two figures where they differed.

## The grow
The typical event took 82 ms and the slowest 1% over 417, against 93 and 321 in the steady minute. The longest took 1.5 s. Limits are counted [as for the whole fleet](where-the-time-goes.md#the-whole-fleet).

| s after the order | workers | half | 90% | last | the limit |
| --- | ---: | ---: | ---: | ---: | ---: |
| order seen | 12 | 0.15 | 0.16 | 0.16 | 0.02 |
| ranges released | 20 | 0.21 | 0.24 | 0.27 | 0.04 |
| shares carried | 12 | 0.23 | 0.28 | 0.31 | 0.05 |
| working set come | 12 | 3 | 4 | 5 | 0.4 |
| last byte landed | 12 | 94 | 137 | 137 | 31 |

| ms a second, until 90% had landed | engine runs | is queued | is paused | is idle | copies | machine busy | disk wait | stolen |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| new owners | 203 | 173 | 18 | 607 | 178 | 45% | 0% | 12% |
| old owners | 134 | 56 | 10 | 799 | 115 | 29% | 1% | 10% |
| the last to land | 231 | 375 | 24 | 371 | 187 | 44% | 0% | **45%** |

The machines were half idle, and the copies kept to their pace. **The worst second and the last to land were the same new owner, whose host withheld 45%.** Two spares stood by, and it was not replaced.
Three more seconds had a p99 of about 1 s while the relay was quick. So what stands in the way is still [a slow host in mid-move](where-the-time-goes.md#what-stands-in-the-way).

The steady minute was not calm. The job had just replaced a slow worker, whose backlog gave the first second a p99 of 4.2 s, and it then spread hot ranges. Three such plans before the grow moved 3.3% of the keys.

## The lost zone
Its 15 machines were cut off at once and then lost their power, so nobody saw a connection close. They had 10 of the 32 workers, two spares, two brokers and the leading controller. Ten new workers were started in the other zones after a minute.

| s after the loss | first | half | 90% | last | the limit |
| --- | ---: | ---: | ---: | ---: | --- |
| the standby leads, and fences 12 terms | 3.6 | 3.7 | 3.7 | 3.7 | 1.2, if the control log has a leader |
| the 21 ranges have begun | 5.7 | 10.2 | 10.9 | 11.0 | 6: the brokers' session timeout |
| their first commit | 6.5 | 10.9 | 12.3 | 13.7 | 6.4 |
| they have caught up with their input | 6.6 | 14.3 | 18.6 | 19.3 | |
| a partition's longest wait | 6 | 30 | 31 | 32 | 30, with stock clients |
| no more waits over 5 s | 2 | 36 | 40 | 49 | |
| that share of the lost 60 GB has been copied | | 33 | 61 | over 78 | 27: 22 stores at 100 MB/s |
| the replacements are admitted | 77 | 80 | 88 | 89 | 60 |

- **The wait was that of the senders and readers, and not the job's.** It equals Kafka's default `request.timeout.ms` of 30 s, for which a stock client waits on a broker that says nothing. One relay waited twice that.
  Until then the workers got only half of the events. They worked off the rest in six seconds, and the loaders needed until 57 s to read and check the results.
- So this run cannot show the job within 10 s of *quicker* clients. Its own ranges were at work after 14 s, which is 8 s after the brokers' session timeout.
- From 5 to 28 s the survivors' machines were 39 to 47% busy and never waited for a disk. They took in 39 to 56 MB/s each, and the stores sent up to 1.35 GB/s. All 21 ranges restored a saved working set.
- The last terms ended together at 10.9 s, on sound hosts. The leader logged timeouts at both lost brokers, and used at most one core. We did not trace what those terms waited for.
- The replacements got five plans in 11 s, the first before the failover had landed. Four seconds of those had a p99 over 500 ms, and at worst 1,105. All had landed 190 s after the loss.
  Two more seconds, at 169 s, reached 798 ms, while the loaders' hosts withheld 42 and 59%.

## The restarts
Every worker, controller and broker got `kill -9`, and started again 3 s later with its disk.

| s after the kill: half; 90%; last | in three zones | in two | the limit |
| --- | --- | --- | --- |
| a controller leads | 20 | 22 | 16, when the relay flowed |
| the old terms are fenced | 23 | 25 | 16 |
| they have ended | 28; 29; 29 | 33; 38; 39 | 16.1 |
| the plan is made | 29 | 42 | 16.1 |
| first commit | 30; 31; 32 | 42; 43; 45 | 16.4 |
| a partition's longest wait | 31; 32; 36 | 46; 64; 64 | 16.4 |
| no more waits over 5 s | 36; 40; 44 | 64; 88; 89 | |
| every file is checked | 49; 62; 77 | 60; 85; 93 | 25: 6 GB at the best disk's 700 MB/s |

- **For the first 28 s, workers computed, but not for the job.** Their machines were 87 to 90% busy, with 700 to 890 ms a second of compiler and 420 to 590 of the warm-up drill. They waited for the leader, which used 0.4 to 1.5 cores.
- Closing 35 terms took 5 s in the first restart. At ten times the size it [had taken 31](where-the-time-goes.md#faults), so **this run does not show that the whole fleet meets the target**.
- The last to catch up in the first restart had a sound host and cold code. Its compiler took 622 ms a second, and its machine was 95% busy for 19 s.
- **In the second, everybody also dialled the two lost brokers**, for 2.5 s each time. The last worker to listen did so after 39 s. The leader also had to search the outputs for lost commits, and logged 85 warnings about that.
  Half of the partitions waited 42 to 46 s. The rest waited 62 to 64, and the loaders' senders were themselves blocked for up to 63 s.
- **The 3.8% was one sick disk.** The restart itself had copied 0.18%. One worker's reads then fell from 140 to 25 MB/s while it checked its files, and at 58 s it was fenced for that. Its 6.5 GB came from the store.
  That worker had been admitted 2 s before the plan, which gave its ranges to others all the same. A second plan gave them back 138 ms later.
  The spare that had held them for that moment was released 43 s later, although the job was by then one worker short.

## Bytes between zones
We read the kernel's count of acknowledged bytes on every connection from a worker to a broker, twice, 15 s apart, after the grow. **79% of 454 MB went to another zone.**
We take each worker's busiest connection for its journal's. Those had 314 MB, and 26 of the 32 crossed zones. Chance would give two thirds.
Nothing chooses a journal by zone, and [that has not been built](the-next-fleet-on-one-machine.md#journals-that-are-led-in-the-workers-zone). The brokers' replication and the workers' reads were not counted.

**Wrong guess.** We expected the backlog of a lost zone to be the hard part. The survivors had half as much load again, and were still half idle.
