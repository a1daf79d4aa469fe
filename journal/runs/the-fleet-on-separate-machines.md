# The fleet on separate machines

**The question.** One fortieth of the fleet [keeps the promise](hard-moves-on-separate-machines.md) on the public load. One machine cannot hold 200 GB on 32 workers,
let alone 2 TB on 320. Does the cost of a move stay what it was when there are 12 and then 120 new owners at once? What in the controller, the brokers,
the store or the benchmark itself stops growing with them?

**The smallest cluster that answers the first half** is a tenth: 32 workers of 2 cores, 13 stores (for their disks), 3 brokers, 2 loaders and 2 controllers.
It is also the rehearsal of the whole. Brokers, loaders and spares are added only when the import has ended.

## A tenth
The bundled job at `0be9cb75` with default settings: 4 million meters, 185 GB, 300,000 events/s, 20 → 32 → 20. One run. The figures are those of the first loader, which has half of the partitions:
the reports were too large to fetch, and the machines were given back before that was noticed. **All of its 402,078,507 answers were right.** The second loader's verdict was not read.

| p99 of the worst second, ms | no rescale | grow | shrink | landed, s |
| --- | ---: | ---: | ---: | ---: |
| public | 789 | 226 | 448 | 115; 86 |
| bills | 1,628 | 3,807 | 4,153 | 273; 246 |
| bursts, with the faults below | 958 | 10,486 | over 80 s for some ranges | 298; about 600 |

The steady p99 was 447. One broker's host withheld 22% of its processor time, and 60% for tens of seconds. The relay was then slower than the job, up to 4.9 s, which accounts for the
public shrink's 448 and for the 3,807. The bills' shrink was ours: the relay had 250 in those seconds. The import took 11.5 minutes, since importers queue at the slowest store, and the first copy 183 s.

| what happened | what it showed |
| --- | --- |
| The history was aged while all workers were behind | A plan to spread hot ranges moved 2.65% of the keys in 157 s, and its new owners caught up last |
| One worker's link to one broker stalled for 3 s | It was fenced, which cost 4.3 s. It came back with its files, and read the store until it had checked them all. Its machine was lost 10 minutes later |
| In the last grow, two old owners were killed with their disks, a third was cut off, and the leading controller was killed | The longest waits were about 10 s, on ranges whose bursts had to read the store |
| In the last shrink, a third of the workers and one of the three brokers were killed for 20 s | Results were scarce for 30 s, and the backlog took 8 minutes. Seven workers came back within 3.5 s, and got five plans in a row |
| In that backlog | Dead pages filled a heap faster than mixed collections freed them. A full collection of 1.2 s got the worker fenced, and the plan for its return moved 41% of all keys |

## The whole
**The question** is the second half: 320 workers, 2 TB and 3 million events/s. Nothing smaller has 120 new owners at once, 320 partitions at full rate, or a controller with 2 TB of files.

The tenth lost one machine in about 45 machine-hours, and earlier runs lost more. With 128 stores that have no replicas, that ends about every second run. So the stores form mirrored pairs (`MirroredStore`), which takes 192.
Importing a lost store's files again was the other way. It costs 20 shards' imports with every machine waiting, and cannot be done once the job has started.
Commits are 50 ms apart and senders linger for 40 ms, as in the earlier runs at this rate, because brokers pay for each batch and were the limit of the tenth. Faults at this size wait until the tenth's findings are mended.

One run, at `1041b805` but for changes to tests and docs. [A table](the-fleet-seconds.csv) and [a chart](charts/first-fleet.svg) have each second of fifteen loaders, merged. All their 2,198,961,652 answers were right.
No more than 500 machines could be had, so the 120 evening workers ran two to a machine. With a first import that was given up, it cost about 880 core-hours.

| stretch | p99 of the median second, ms | of the worst | seconds over 1 s | longest wait, s | keys moved |
| --- | ---: | ---: | ---: | ---: | ---: |
| 200 → 320, until all had landed | 272 | 4,988 | 17 of 202 | 9.7 | 38.0% |
| 320 → 200, until 99% had landed | 358 | 1,037 | 3 of 131 | 5.2 | 37.4% |

- In the grow, every worker carried its share after 0.9 s. Its 686 GiB took 170 s to land, and a failover then made that 202 s.
- There is no clean stretch without a rescale to compare with. After the start, on cold caches, the slowest workers took almost four minutes to catch up.
- Two worker machines and one of the stores were lost, and the leading controller was killed once. Its standby led 0.6 s later.
- The import took 18 minutes, and the controller's start 75 s.

### Getting there
| what happened | what was done |
| --- | --- |
| Each process tried the 192 cold stores one after another, for 4.5 minutes | It asks them all at once |
| Every partition began its import with the same slice, so all wrote to the same 12 pairs: 2.6 GB/s, and one disk filled | Each begins with another slice: 8 GB/s at first |
| Importers still queued at the few stores with slow disks. The last tenth of the bytes took nearly as long as the rest | One store was stopped for four minutes, so that its pair went on without it. [Uploads have changed since](../decisions/bulk-import.md#slow-servers) |
| A problem in `status` named all 192 stores before it said what was wrong | It names three pairs |
| The loaders began to age the history at different moments. Within seconds a plan to spread hot ranges moved **28.8% of all keys**, 496 GiB, and the next plan 16.7% | Not mended: [FL1](../bugs/bug-FL1-a-passing-backlog-moves-the-fleet.md). Both controllers were restarted with `--leave-hot-ranges` |

### Under load
| what happened | what it showed |
| --- | --- |
| The load began at its full rate, on caches that had never seen it | 114 workers fell behind, and the longest wait was 165 s. The median was back under 310 ms after 40 s. The control fell into the end of this, with a worst second of 11.8 s, so it is no control |
| One worker's host withheld 45% of its processor, and it handled a fifth of its events | The check needs 60%, so the job kept it, and `status` said only that it was behind. It was killed by hand |
| In the grow, p99 rose from about 450 ms to 4,988 in 6 s, and fell as evenly, with the median unmoved | So a few ranges stood still for up to 9.7 s. The relay was fast. The four workers furthest behind 25 s later were old owners, and three of them had been among the last in the warm-up. The workers' logs were not kept, and the cause is not known |
| 15 s into the shrink a new owner was fenced for its disk | It was back with its state 9 s later |
| At 99% of the shrink a worker's machine and a store's were lost | The failover cost a longest wait of 2.5 s, and the store's pair carried on |
| Then round trips to 16 of the 24 brokers rose to hundreds of ms for two minutes, and the relay's p99 to 9 s | 48 workers were fenced, in about 80 plans, and p99 reached 16.7 s: [FL2](../bugs/bug-FL2-slow-links-fence-many-workers.md). Ten machines with idle spares were given back from 11 s after it began, which may have prolonged it |

The first loader waits for a moment at which nothing moves, and none came before the machines had to go. The other fifteen were told by hand to end, and then billed and checked as usual.
The first had reported no wrong answer by then, but never made its last checks. When it alone was still sending, a plan that replaced one more lost machine moved 305 GB, probably for the same reason as in FL1.

**Wrong guesses.** We expected the brokers or the controller to be the limit, and neither was while the network was sound. What a fleet adds is that some machine is always slow. A slow 1% decides the p99, and
the two mechanisms that react to slowness were tuned on fleets in which it is rare.

## A tenth again
**The question.** FL1, FL2, the return of many workers and the slow start have been mended in the simulator. Do those fixes hold where a move takes minutes?
A tenth is the smallest fleet in which a third of the workers can fail while several others are slow. It also rehearses the changes to the benchmark before the whole is run again.

The bundled job at `2d4cf189`, with default settings. **All 258,737,830 answers of both loaders were right.** The steady p99 was 203 ms. Two controls added 102 and 427 ms, the grow 138 and the shrink 320.

| | at `0be9cb75` | now |
| --- | --- | --- |
| the import | 11.5 min, to 13 stores | 6.8 min, to 10 mirrored pairs |
| plans to spread hot ranges after the cold start | one | none |
| two old owners, a link and the leader fail in a grow | about 10 s, under bursts | 4.2 s, under the public load |
| a third of the workers and a broker are away for 20 s | a backlog for 8 min, under bursts | 14 s, and a backlog for about 50 s, under the public load |

The traffic differed, so the last two rows overstate the gain. One worker whose host withheld its processor handed its ranges to a spare while the history was aged.
Ten workers came back from the second fault over several plans, which had about 60 GB left to land.

Then every process was killed for 3 s. The load had ended just before, so no wait was measured and no answer checked. The one plan came 27 s after the kill, which was 15 s after Kafka answered.
It landed 38 s later. The workers had copied 12.7 of 194 GB, which is 6.5% against an aim of 2.

## The whole again
**The question.** The first run had no clean control, needed `--leave-hot-ranges`, and left a stall of 9.7 s unexplained. A tenth now keeps the promise. Does the whole, where some machine is always slow?
If not, workers now log the cause of each long wait.

One round at `2543fb3b`, for about 520 core-hours. [A table](the-fleet-again-seconds.csv) and [a chart](charts/second-fleet.svg) have each second. All 2,023,364,888 answers of the sixteen loaders were right.
The steady p99 was 339 ms. The control added 301 ms, the grow 91 and the shrink 505. The grow landed after 204 s with a longest wait of 4.0 s, and the shrink after 144 s with 1.7.
That build read journals 4 MB at a time in a failover, which was later taken back. We ended after one round, and left the faults for a later run.

| | first run | this run |
| --- | --- | --- |
| the grow's worst second, ms | 4,988 | 429 |
| the shrink's | 1,037 | 844 |
| seconds over 1 s in the two | 20 | 0 |
| plans to spread hot ranges | 29% and 17% of the keys, and then turned off | none |
| the cold start | 4 min, and a wait of 165 s | 1 min, and 27 s |

Many things changed between the two, and so did the machines. The loaders now also begin together, which takes away what set off FL1. The links to the brokers did not slow down again, so FL2's fix was not put to the test.

- **The stall of the first grow did not come back.** Its laggards had been old owners on weak hosts. This time the job replaced 14 slow machines beforehand, twelve of them while the history was aged. That fits, and proves nothing.
- **Only four workers logged a wait of over a second in the two moves.** One of them lost its network again and again: it was fenced twice for silence, came back, and then stalled its one range for up to 4 s in the grow.
  A worker that is fenced for silence gets no probation, so it was given a range again. That is the next thing to mend.
- **The shrink's worst second was the brokers'.** The relay took 1.5 s then. In that stretch 200 workers were taking in over 10 GB/s, so the move may have slowed the network that they share.
- **The grow's tail is long.** 99% of its bytes had landed after about 150 s, and the rest took 50 s more.

## The whole, under faults
**The question.** A tenth came through a move with faults and the loss of a third of its machines, and no restart has been timed under load at either size. At 320 workers a third is over a hundred failovers at once,
with eight brokers' elections and 600 GB from the store. Is every answer right then, and do results flow within 10 s of Kafka's return, and within 60 s after everything restarts?
A round without faults comes first, since the import is most of the cost, and moves have changed.

One run at `9bbf4a07`, for about 760 core-hours. [A table](the-fleet-under-faults-seconds.csv) and [a chart](charts/third-fleet.svg) have each second. All 4,309,383,911 answers were right.
The steady p99 was 246 ms. The grow added 240 ms and landed after 121 s, and the shrink added 494 and landed after 146. A move with faults cost a longest wait of 7.4 s. [A later run](where-the-time-goes.md#faults) repeated the two disasters.

| what happened | what it showed |
| --- | --- |
| In the steady minute one broker had half of its processor. We stopped it, and started it again after the shrink | |
| In the control two other brokers were slow for 80 s, and the longest wait was 27 s | Nobody was fenced for it, so [FL2's](../bugs/bug-FL2-slow-links-fence-many-workers.md) fix held. Three workers were replaced in those seconds for their stolen processors |
| The grow landed after 121 s, where it had taken 204 | A new owner now [copies from all its old owners at once](../decisions/steering-a-copy.md). Other things changed too |
| 20 s into the second grow, ten old owners and the leader were killed, and ten more cut off | The standby led within a second. The worst second's p99 was 4.6 s. The ten came back as spares, and got their share when the grow had landed |
| 109 workers and 8 brokers were killed for 20 s | 62 failovers ended within 20 s. 31 were still blocked after two minutes: [FL3](../bugs/bug-FL3-failovers-read-every-output.md), which a fix of that same day had brought in |
| We restarted the leader, thinking that a quiet store would now answer in time | Only 8 more ended. We then built `09ab2135` and restarted both controllers on it. The rest ended, and the backlog was gone about a minute later |
| Every process but the stores' and the loaders' was killed for 3 s | Kafka was back after 15 s. The first leader lost its place after 15 s, and we do not know why. The second needed 45 s to close 330 terms, and made its plan before that: [FL5](../bugs/bug-FL5-restart-planned-too-soon.md) |

The load was ended 205 s after the restart, when most but not all of the backlog was gone. One store's machine was lost during the last checks, and its pair carried on.

**Wrong guesses.** We had prepared for the number of plans and for patience with silent workers, and simulated both at 320 workers. Neither was the trouble.
In both disasters the time went into the controller's search for results of lost commits, which costs nothing in the simulator, since its outputs are short.
