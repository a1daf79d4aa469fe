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
