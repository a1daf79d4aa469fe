# Placement: cut as little as the tolerance allows

**Problem.** A rescale should move at most 2% more than the minimum, leave the busiest worker within 15% of the mean, and have the input read at
most 1.5 times over. These pull apart: perfectly even workers need a cut between nearly every two of them, and each cut adds a reader.
The minimum is what moves between two even layouts, or all that the leaving workers hold if that is more.

**Choice.** Spend the tolerances on keeping ranges whole. Nothing moves until a worker is over 114.5% or under 55% of its share.

1. A plan aims for 78% to 108%. If that breaks a limit it tries 60% to 112.7%, and then first gathers the fragments of the most scattered partitions.
2. Heavy workers give whole ranges for as long as the 2% pays for it, the cheapest first. The rest make one cut.
3. Loose neighbours are joined, and go to a worker next to them, or whole to one worker, or fill one worker after another. The new cuts are then shifted to even those out.
4. Where the limits cannot all be kept, balance comes first, then movement, then reads: an extra reader costs a megabyte a second, and a move costs gigabytes.
   A rebalance has no minimum to keep, so it gathers what it takes to bring the reads back to 1.5.

Bytes are a second pass, which moves cold ranges off any worker over 1.5 times the mean and is dropped if load suffers. A bucket far above its range's median
counts as one key: it is never cut, and weighs at most one worker's share.

All figures here are **computed by the real planner on the tests' `Fleet` model**, not on a cluster: even load of 15,000 events/s for each worker of the smaller fleet, with noise.
In this table, shrinking removes the workers that joined last, and every row moves 37.5%.

| partitions | workers | busiest / mean | times read | ranges | changed | most sources of a worker |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 5 → 8 | 1.00 | 1.00 | 40 | 15 | 3 |
| 40 | 8 → 5 | 1.00 | 1.00 | 40 | 15 | 2 |
| 320 | 200 → 320 | 1.00 | 1.00 | 320 | 120 | 2 |
| 320 | 320 → 200 | 1.05 | 1.38 | 440 | 240 | 2 |
| 640 | 200 → 320 | 1.00 | 1.00 | 640 | 240 | 4 |
| 640 | 320 → 200 | 1.04 | 1.13 | 720 | 320 | 2 |
| 1,600 | 200 → 320 | 1.00 | 1.00 | 1,600 | 600 | 3 |
| 1,600 | 320 → 200 | 1.00 | 1.00 | 1,600 | 600 | 2 |
| 320 | 600 → 960 | 1.01 | 3.00 (one partition a worker) | 960 | 960 | 3 |
| 640 | 600 → 960 | 1.01 | 2.00 (1.33 partitions a worker) | 1,280 | 1,280 | 6 |
| 1,600 | 600 → 960 | 1.02 | 1.40 | 2,240 | 840 | 3 |

## What is possible
Take P equal partitions on W workers, r = P / W between 1 and 1.5, and let a worker carry c times the mean, which is c·r partitions. Workers that share partitions form groups.
A group of k workers and m partitions has at least k + m − 1 readers, so the best layout has the most groups: workers alone with one partition, and P − W groups
of k workers with k + 1 partitions, where k = ⌈1 / (c·r − 1)⌉. The input is then read **1 + (k − 1)(1 − 1/r)** times. That is worst just below r = 1.5 / c, where halves
do not quite fit and k is 3, and there it is 3 − 4c/3:

| busiest / mean allowed | 1.08 | 1.10 | **1.125** | 1.15 |
| --- | --- | --- | --- | --- |
| times read, at the worst r | 1.56 | 1.53 | **1.50** | 1.47 |

Groups of four need only c = 1.11, and above r = 1.5 filling one worker after another stays within 1.5. So **balance and reads can always be kept together, if a plan may use
12.5%**. The first planner (`16ebf76`) stopped at 8%, and its worst fresh layout was this very 1.56.

**With the limit on movement they cannot.** Let ten partitions lie in thirds on 30 workers, and let the nine that stay hold three partitions. They keep nine readers and the other
seven partitions need one each: 1.6 times. To drop one reader moves another 3.3% of the state, where 2% of the minimum is 1.4%. The same count bounds any shrink: the survivors' readers,
less the fragments that the 2% could move, plus one for each group that is too small for its partitions.

## What the planner reaches
Layouts read over 1.5 times, and the worst of them, among those in which partitions outnumber workers. First, every number of partitions from 201 to 700:

| | layouts | `16ebf76` | now |
| --- | --- | --- | --- |
| fresh on 200 | 500 | 30; 1.56 | none |
| grown to 320 | 380 | 85; 1.65 | none |
| shrunk to 200, the newest leaving | 500 | 47; 1.61 | none |
| shrunk, any leaving | 500 | 166; 2.50 | **117; 2.08** |
| and then rebalanced | 500 | 166; 2.50 | none, having moved up to 38% |

Then nine pairs of sizes from 5 ↔ 8 to 200 ↔ 320, with up to 2.5 partitions a worker, for four days each. `SequenceTest` holds a sample of both sweeps.

| | layouts | `16ebf76` | now | plans over 2%, then and now |
| --- | --- | --- | --- | --- |
| grown | 980 | 217; 1.97 | **2; 1.52** | 51; none |
| shrunk, the newest leaving | 1,224 | 115; 1.98 | **6; 1.57** | none |
| grown, with partitions' rates drawn anew (±10%) for each plan | 980 | 104; 1.72 | none | 472; none |
| shrunk, likewise | 1,224 | 90; 1.78 | none | 67; none |
| shrunk, any leaving | 1,224 | 391; 2.69 | **219; 2.31** | none |
| after a worker failed | 215 | 81; 1.81 | **17; 1.63** | none |
| after 30 had failed and been replaced, in turn | 215 | 197; 3.33 | **27; 1.61** | 2; none |

No worker was over 1.14 times the mean in any of these, and a rebalance brought every layout that it was tried on to 1.5.

**Misses.**
- When any workers leave, as by SIGTERM or failure, and not the newest. Of the 117, the bound above proves one impossible. For the rest it is lower, mostly 1.1 to 1.5, so a
  better plan may exist. All had under 1.11 partitions a worker at the peak. Nothing orders the rebalance that mends them: an operator has to.
- A few small steps, such as 100 ↔ 110 with 126 partitions, where nearly everybody must give a little.
- With changing rates *and* any workers leaving, 15 of 1,224 shrinks moved up to 6.6% more than the leavers held. A survivor whose own load is over the ceiling must give too.
- Fewer cuts mean more scraps for a few workers. In 200 → 320 → 200, 48 of 1,000 plans gave some worker over nine sources, and 21 at most. It was 49 and 27.
- A plan can take several attempts. For 1,000 workers and up to 3,200 partitions, on a crowded machine, the first plan of a JVM took 155 to 313 ms (it was 73 to 206),
  the second 41 to 127, and the twentieth 18 to 45. With 16,000 partitions those are 740, 360 and 160 ms at worst (380, 200 and 145).
  So a controller now plans for a made-up job as it starts (`PlannerDrill`, 0.2 s on another thread). With a controller's JVM options on two quiet cores, three runs of five
  layouts each, the first real plan took 212 to 332 ms without that and 43 to 129 with it; with 16,000 partitions, 382 to 465 and 251 to 266.
- In a nearly idle job, with 100 events/s a worker or fewer, a few shrinks left a worker at up to 1.19 times the mean.
- One measurement cannot tell a short burst from a lasting hot key. A burst of over about a seventh of a worker's load counts as real.
- It weighs events, not what they cost. Workers report no time spent for a range.

**Tests that were eased for this planner** (`ac090ab`); 19 of the 165 earlier cases fail on it as they were.
- Seventeen required that a rebalance straight after a rescale moves nothing, with the noise of one second's measuring. They now use that of twelve seconds, and allow one
  rebalance for the sake of reads. A plan may end at 112.7% and a rebalance begins at 114.5%, so one that is ordered within seconds of a rescale may move a little for nothing.
- A layout that misses on reads may have a worker at 115% of the mean, not 110%. A failover of one partition in five has three takers, not four.

## The shrink that moved 52.9%
A ladder's shrinks moved 52.9, 75.2 and 74.7% of the keys, for minimums of 50, 75 and 75. We blamed rates measured in a backlog, but in the model rates that differ by 30% move 50.1%.
That job had next to no state, so a range's bytes were mostly its changes since its last snapshot, anything from none to 32 MB, and the pass that spreads bytes took them for state.
With such bytes the model moves 53.8, 75.1 and 75.1%. The run's own measurements were not kept, so that this was its cause is inferred.

Now a range whose bytes are within 32 MB of what its width predicts counts by its width, and the same shrink moves 50.0%. The price: partitions of 1 GB that truly differ
by 2% count as equal, and one in 22 of their grows moved up to 3.3% more bytes than the minimum.

## Wrong guesses
- Believing a rate only where it was four Poisson deviations from what the range's size predicted. That hid real differences of a few percent, which with the wide band put
  workers at 1.17. The meter averages over some twelve seconds, and is now believed.
- Giving each lot to the fullest worker that it fits, as in bin packing. It saved a few readers, and gave one worker 64 sources.
- Making a worker cut, and keep its whole ranges, where the cut seemed to add no reader. Grows that missed went from 9 to 12, and after 30 failures 92 layouts missed and not 70.
- One limit on bytes for all workers made repeated rebalances under Zipf load each move another 8% of the state: workers that are busy
  with a giant key can hold next to nothing. The limit now leaves them out.

## A worker that comes back alone
After a failover everybody is a little over their share, and asking each for just that gave one
newcomer up to 13 sources (`FleetSimulation`, 192 workers, six seeds), each a hand-over. Gifts are now at least a seventh of what a starved
worker lacks, if the giver stays above 92%: at most 9 sources in the same runs. An ordinary grow's gifts are larger than that anyway.

That was a bound on the mean, and the fleet's test later met a worker with ten sources: one giver's gift can be several fragments that go to
different takers. Letting givers go deeper changed nothing (11 to 13 peers in eight seeds, controllers and readers included), and neither did
making them give in full (11 to 14). What worked was to look at the finished plan and call off a taker's smallest gifts beyond seven, where
both sides stay within their limits: 9 to 12.

The test failed again, with 16 to 19 peers, when parked calls gave each simulated process one more random draw. That had two causes. The run's rate of
reads by key is drawn too, and went from one in 154 ms to one in 16, so the hottest key's owner replied to more nodes. That says nothing about the
fleet, and reads between nodes no longer count; a worker at rest is held to three peers instead. Without them one worker still had 13 peers, ten of
them sources: its givers were all at the ceiling, so no gift could be called off. Such a gift now goes to the lightest worker with room for it, which makes 12.

## A plan is measured in keys
600 → 960 → 600 reported 7.9 and 8.7 GB where 200 → 320 had reported 7.5, and we took that for plans that moved 5 to 15% too much. We could not make the planner do so:
with 400,000 separate keys and noise the model moves 37.5 to 37.7%, and a real controller with 960 idle workers 37.5%. A range's bytes include its changes since the last snapshot, and that
shrink came 30 s after every range had begun anew, just as all snapshots fell due. The log now gives the share of keys too. With 40 million keys, plans of exactly 37.5% were 8.5 and 8.8 GB.
