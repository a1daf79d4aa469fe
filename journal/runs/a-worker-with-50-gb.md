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

The same sizes at `ba815989`, with the large heap from the start and no aged day. [The manual](../../docs/scale.md#five-times-the-state) has the figures. The broker waited for its host for 38% of the time, and the loader's host withheld 59%.

The kill came 80 s after the shrink. This time 33 of the 40 ranges filled their caches from a saved working set, within 9 s. The spare still handled only 6,000 to 10,000 events/s for its first 100 s, while it copied 23 GB.
That is three times the first run's rate. [Small reads of the store](../decisions/reading-the-store.md) had also become cheaper, so we cannot say which helped. We did not find what the remaining misses were for.
