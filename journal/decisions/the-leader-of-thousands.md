# The leader of thousands of workers

## The problem
The next target has 1,600 workers in three zones, and 2,500 in the simulator. An outside test of 9d552cb60 charged simulated controllers their processor time. At 2,000 workers
the leader needed 0.52 cores in calm, with steps of 0.7 s. A lost zone took 31 s, and after a restart [the controllers deposed each other](../bugs/bug-FL20-leaders-depose-each-other.md) for over a minute.
`simulate --fleet` saw none of it, since its controllers computed in no time.

The roofline is low. 2,500 workers send 10,000 heartbeats a second, and we guess that merely hearing one takes 3 µs, which is 0.03 cores. All the rest is the leader's choice.

## The tool
Each controller's steps are timed by its thread's processor time, and with `--charge` that time passes as simulated time. The thread takes turns between mail and timers as the real one does.
Tasks on other threads, workers, brokers and the store stay free. `--files 40` has the leader hear of 5 GB a worker. `status` is asked for once a second.

**The check that failed at 2,000** was the simulator's own fault. Its senders trimmed three inputs in ten, so that offsets do not begin at 0, and in this one story they did so after the job had begun.
A read that is waiting at the broker passes over the gap before the trim. One that is between two requests, for about 2 ms in 300, finds its offset gone, and is rightly blocked. Of 600 partitions that makes about four,
and three were seen. We did not trace those three, but the trims now come first, and no run since has blocked an input.

## What each change gains
All runs are single, on four cores that other work kept busy, so processor times are on the high side. Each row has the changes above it.

| | workers | calm, cores | longest step, ms | a lost zone | a restart |
| --- | ---: | ---: | ---: | --- | --- |
| 952ee5601, with scattered outputs | 960 | 0.32 | 169 | 14.0 s at 0.92 cores | no results in 60 s |
| no walk for each message; outputs not scattered | 960 | 0.28 | 30 | 10.8 s at 0.49 | 14.5 s at 0.45 |
| the same, with 40 files | 2,500 | 0.92 | 593 | not run | the simulator filled its 10 GB |
| ticks that follow changes, the audit in a task, packed ends, pulses | 2,500 | 0.32 | 91 | 13.5 s at 0.92 | 13.8 s at 0.46 |

The aims were 0.25 cores, 100 ms and 15 s, so **the calm misses its aim**. What is left of it is decoding reports (29%, half of that the names of files), `status` (19%) and the second's reading of the load (15%).
The last row is of a build in which a pulse was still a heartbeat without its report, and before [generated access to records](generated-wire-access.md). It has not been run since, nor on a quiet machine, nor with the faults in mid-move, which have run at 192 workers.

The times are the longest wait of any event. Kafka is away for 10 s of a lost zone, and for 3 s of a restart. The first two rows differ in their load too, so only the leader's profile says what the first change gained.
It had spent 54% of a lost zone gathering checkups, and 60% of a restart on joins.

The last four changes were timed together. These are their shares of the leader's profile, before at 960 workers and after at 2,500:

| change | before | after |
| --- | --- | --- |
| **Ticks.** A dozen parts searched all reports twenty times a second. Now a `ReportWatch` tests each report once, and a `Memo` keeps a walk until the roster changes | 49% of calm | 8% |
| **Pulses.** A worker with no news reports once a second | 8.5 kB a second from each worker, at 2,500 | 2.4 kB |
| **The audit** compares the listing with the roots in a task | steps of 593 ms, at 2,500 | 91 ms |
| **Packed ends.** A closer makes objects only for its term's scope | 40% of a restart, and 123 MB/s of journal at 2,500 | 6%, and 12 MB/s. The simulator's offsets are short, so a real job is calculated to gain half |

Pulses cost freshness. The figures in `status`, the recovery point and the offset from which a new owner begins to read are up to 0.75 s older. So they begin only at 500 workers,
where they gain something. Every third seed of the ledger runs with them all the same.

The detector still looks at one small object for each worker in each tick. That is about 1% of the leader's calm, and a queue by deadline would have to follow every pause and disconnect.

### Wrong guesses
- We took the indexes to have ended the deposing. At 2,500 the leader was still deposed while the first workers joined: until one worker of a build is admitted, every join walked all checkpoints for its trial.
- We first made a pulse a heartbeat with no report. `GoldenRecordsTest` rightly refused a new type for an old field.
- We expected that restating only a term's scope was a few lines. See below.

## What was not built
**Restating only the scope.** A failover must also search the partitions that only a *lost* commit has written to, as when the term had just been given a range. The search needs a floor, or it reads
the partition from its start. Only the restatement has one. A sound way is to list all floors every 30 s, name that commit in the recovery point, keep the journal from there, and have each closer read it.
The packed form takes about 5 bytes a partition, which is calculated to be 32 kB/s for each of 1,600 workers with three outputs, or 3% of their journals.

**Journals that are led in the worker's zone.** Every worker of a lost zone would then die with its journal's leader, and each such term needs the search for lost commits. The leader is already at 0.92 cores in a lost zone, where a ninth of the workers do.
Nothing was measured.

**Joins that back off** would delay a restart's admissions, and a join now costs little more than its decoding.

## Hot keys
| five keys in turn, on real processes | the others' longest wait in each spell, s |
| --- | --- |
| 9d552cb60 | 4.4, 5.1, 10.5, 19, 20 |
| cut out with no wait, once the worker has 2 s of work waiting | 1.8, 3.1, 1.4, 1.5, 3.0 |
| once its range has 1 s of work waiting | 1.8, 1.8, 1.3, 2.0, 1.6 |

A wait for each key was the plan, and turned out to be needless: a plan is made only if it gives the key its own range, and such a key is never cut out again.
What remains is the time that the meters take. They average over several seconds, and report once a second.

## On real processes
One run of `bench/machines/disasters DIR zone --meters 20000 --rate 6000 --aged-days 0`, before the changes for speed, with `WATCH_SECONDS=90`. It had 1 GB on six workers, and Zipf 0.8.
All 13 processes shared four cores, which were 90% busy. The machine's load was 75, and its host withheld next to nothing. So even the relay's steady p99 was 1.4 s. All 984,512 answers were right.

| after the loss of a broker, two workers and the leader | the job | the relay |
| --- | ---: | ---: |
| worst p99 of a second, s | 31.2 | 31.2 |
| p99 from about 30 to 60 s after, s | 5.0 | 3.6 |
| p99 from about 90 s on, ms | 161 | 145 |

Nearly all of that is Kafka's, whose quorum and clients had to notice a machine that says nothing. With 170 MB a worker, the run shows that the script works, and little about 10 GB.
`disasters DIR restart` was not run. [Later runs](../runs/the-next-fleet-on-one-machine.md) have the key with 45,000 events/s that moves, a small `bench/crowd`, and the simulated figures again.

## What only separate machines can answer
1. Does a real leader, with TLS, a cold compiler and real Kafka clients, keep its place while 1,600 workers rejoin? The simulator charges nothing for sockets, and its code is warm.
2. How long do 530 failovers take when all read 10 GB each from one store, and does the store throttle them? Is the backlog gone in three minutes, with survivors that have half as much load again?
3. How long does Kafka itself take to lead 12,000 partitions again, and what do the workers' requests for metadata cost it meanwhile?
4. Does a restart copy under 2% of the state when machines come back over tens of seconds?
5. Is the 7 s that a shrink adds in `bench/crowd` the job's, or that of thirty workers to a core?

A tenth of the 2 TB fleet should answer 2 and 4: 32 workers, 3 brokers and 2 controllers in three zones, with `moves-share --traffic zipf:0.8 --steps grow,hold`, and then `machine strike` with `lose` for one zone and `restart` for all.
`bench/machines/disasters` rehearses both strikes, and [that run has since been made](../runs/a-tenth-in-three-zones.md). Questions 1, 3 and 5 need the workers and not the state, so `--slots` can put ten on a machine.
