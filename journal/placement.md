# Placement: cut as little as the tolerance allows

**Problem.** A rescale should move the minimum, leave the busiest worker within 15% of the mean, and have the input read at
most 1.5 times over. These pull apart: perfectly even workers need a cut between nearly every two of them, and each cut adds a reader.

**Choice.** Spend the tolerance on keeping ranges whole. Nothing moves until a worker is over 111% or under 70% of its share;
a plan then aims for 78% to 108%. Heavy workers give up fragments first. Loose neighbours are joined, and go to a worker next to them,
or whole to one worker, or are shared among the smallest group of workers that they fill. Bytes are a second pass, which moves
cold ranges off any worker over 1.5 times the mean and is dropped if load suffers. A rate is believed only where it is
four Poisson deviations from what the range's size predicts. A bucket far above its range's median counts as one key: it is never
cut, and weighs at most one worker's share.

**Measured** on the tests' `Fleet` model, not on a cluster: even load of 15,000 events/s for each worker of the smaller fleet, with noise.
Shrinking removes the workers that joined last. Every row moves 37.50%, the minimum.

| partitions | workers | busiest / mean | times read | ranges | changed | most sources of a worker |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 5 → 8 | 1.00 | 1.00 | 40 | 15 | 3 |
| 40 | 8 → 5 | 1.00 | 1.00 | 40 | 15 | 2 |
| 320 | 200 → 320 | 1.00 | 1.00 | 320 | 120 | 2 |
| 320 | 320 → 200 | 1.04 | 1.38 | 440 | 240 | 2 |
| 640 | 200 → 320 | 1.00 | 1.00 | 640 | 240 | 4 |
| 640 | 320 → 200 | 1.04 | 1.13 | 720 | 320 | 2 |
| 1,600 | 200 → 320 | 1.00 | 1.00 | 1,600 | 600 | 3 |
| 1,600 | 320 → 200 | 1.00 | 1.00 | 1,600 | 600 | 2 |
| 320 | 600 → 960 | 1.07 | 4.20 (1.40 partitions a worker) | 1,348 | 1,308 | 4 |
| 640 | 600 → 960 | 1.00 | 2.00 (1.33 partitions a worker) | 1,280 | 1,280 | 6 |
| 1,600 | 600 → 960 | 1.00 | 1.40 | 2,240 | 840 | 3 |

A hundred cycles of 200 → 320 → 200, removing workers at random, never exceeded the range counts above. The first call in a fresh JVM,
for 3,200 ranges and 625 → 1,000 workers, took 138 to 163 ms in six runs on a shared machine.

**Wrong guesses.**
- Cutting every old worker down to exactly its share read 400 partitions 1.70 times over on 320 workers. A second, frugal attempt, in which
  most keep 108% so that some can give a whole partition, reads them 1.40 times and moves 37.80%. It runs only when the first plan is over 1.5.
- One limit on bytes for all workers made repeated rebalances under Zipf load each move another 8% of the state: workers that are busy
  with a giant key can hold next to nothing. The limit now leaves them out.

**Misses.**
- The input can be read more than 1.5 times although partitions outnumber workers. A fresh layout with 1.2 to 1.4 partitions a worker reached 1.54.
  Shrinking 960 → 600 by removing workers *at random* gave 2.05 with 640 partitions (2.76 at worst in 100 cycles; 1.52 with 1,600), because the
  survivors keep their fragments. Removing those that joined last gives 1.38.
- Adding one worker and removing a random one, over and over (640 partitions, 320 workers), levels off near 2,100 ranges, read 3.2 times over,
  after 1,500 cycles. Such small plans move too little to repair anything; that takes `repartition merge PARTITION`.
- One measurement cannot tell a short burst from a lasting hot key. A burst of over about a tenth of a worker's load counts as real.

**A worker that comes back alone.** After a failover everybody is a little over their share, and asking each for just that gave one
newcomer up to 13 sources (`FleetSimulation`, 192 workers, six seeds), each a hand-over. Gifts are now at least a seventh of what a starved
worker lacks, if the giver stays above 92%: at most 9 sources in the same runs. An ordinary grow's gifts are larger than that anyway.

That was a bound on the mean, and the fleet's test later met a worker with ten sources: one giver's gift can be several fragments that go to
different takers. Letting givers go deeper changed nothing (11 to 13 peers in eight seeds, controllers and readers included), and neither did
making them give in full (11 to 14). What worked was to look at the finished plan and call off a taker's smallest gifts beyond seven, where
both sides stay within their limits: 9 to 12.

## A plan is measured in keys
600 → 960 → 600 reported 7.9 and 8.7 GB where 200 → 320 had reported 7.5, and we took that for plans that moved 5 to 15% too much. We could not make the planner do so:
with 400,000 separate keys and noise the model moves 37.5 to 37.7%, and a real controller with 960 idle workers 37.5%. A range's bytes include its changes since the last snapshot, and that
shrink came 30 s after every range had begun anew, just as all snapshots fell due. The log now gives the share of keys too. With 40 million keys, plans of exactly 37.5% were 8.5 and 8.8 GB.

## Where the input is read too often
Every number of partitions from 201 to 700, on 200 → 320 → 200 workers, counting the layouts in which partitions outnumber workers:

| | over 1.5 | worst | most partitions that miss |
| --- | --- | --- | --- |
| fresh on 200 | 30 of 500 | 1.56 | 277 |
| grown to 320 | 86 of 380 | 1.65 | 459 |
| shrunk, the newest leaving | 46 of 500 | 1.62 | 370 |
| shrunk, any leaving | 163 of 500 | 2.47 | 431 |

So 1.5 partitions for each worker at the peak is enough here, and a test holds it to that. Below it the limits pull against each other. With 1.35 partitions a worker, one that keeps a whole partition
has room for 0.46 of another, so the rest are cut in three, and read 1.52 times in all; halves would put it 11% over its share, where a rebalance starts. A further attempt that allows 10% halved the
fresh misses and removed a fifth of the grown ones. Even 12.6% left 15 of 43, and uses up the room that chance needs when keys are few. We kept neither.
