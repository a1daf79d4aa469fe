# What a plan may move

Every plan used to even out the whole job. That is harmless when a move takes a second. With 9 GB a worker it takes two to four minutes, and
[on separate machines](../runs/the-fleet-on-separate-machines.md) small troubles became large ones. A few seconds of uneven backlog moved 28.8% of 2 TB.
A plan that replaced one machine moved 305 GB. Seven workers of twenty came back with their disks, and five plans moved 86% of the keys between them.

## A rescue
| option | |
| --- | --- |
| Wait longer before any rescue | A hot key would wait too, though cutting it out copies nothing. Not built |
| Take only from the workers that are behind | Not enough alone. In a burst on a third of the partitions a third of the workers are behind, and each would give most of what it has |
| Plan for all, and call off the moves of the others | The taker of a hot key makes room by giving its own ranges away. With that called off, the plan only moves the trouble. Not built |
| **Take only from those, and only what can be copied in the time for which the trouble has been seen** | Chosen (`MoveBudget`, `Relief`) |

This is the usual answer to renting or buying: a load that has lasted a minute is expected to last another.
It gives first what has the most load for its bytes. It gives nothing until the budget buys half of what an even plan would shed, since each move costs a cold cache and holds up the next.
It may then spend twice its budget. At first it stopped at the budget, and in the simulator that left a worker with 356 events a second where it could do 333.

The planner's own figures, for 320 partitions of 6 GB on 200, 260 and 320 workers (`LocalPlansTest`):

| | an even plan moves | now |
| --- | --- | --- |
| Ten times the load on 100 partitions, for 15 s | 19% or more | nothing |
| Three times the load on one partition, for 2 minutes | | under one worker's state, in at most 16 pieces |
| One worker is replaced while a sixteenth of the partitions has all the load | over 5% | under 1.5 workers' state, or 0.75% |

In the simulator, bursts that began 4 s apart on three of eight partitions moved 17% of the keys, from four workers. With 100 keys a partition they now move none (`PassingBacklogTest`).
With eight keys a partition, as that test first had, single keys still move, which is right: each is hot, and has no bytes to speak of.

**That was not enough.** On five real workers with 12 GiB each, a cold start put all 10 to 25 s behind. Five seconds after the first had caught up, three others gave it 9.4% of all keys, though they
caught up 25 s later. The even keys had looked uneven, because a backlog counted as load. So a rescue now goes by arrivals, and counts a call as dearer only above twice the usual.
A worker has no evidence while its backlog shrinks, and loses what it has whenever it gets a tenth faster. And takers need evidence too: together they receive no more than the time
for which they have had no backlog allows (`Room`). We did not measure these by themselves, and have not repeated that run.

**The price.** A real overload of a whole partition now waits for its evidence. A worker with 6 GB and three times its share is relieved after 40 s, not 4. The rate of 50 MB/s is what
those machines reached (5.6 GiB in 115 s), and is not measured as a job runs. One full core behind a slow link reached 7 MB/s, so there a rescue still comes too early.

**Beside a move.** A rescue used to wait until nothing moved anywhere. The whole fleet replaced 14 slow machines in a quarter of an hour, at two minutes each, so it might have waited for ever.
It now leaves out the workers that have sent or received state in the last ten seconds, as givers and as takers. It still waits while half of the workers have, since then the mean says nothing.
In `PassingBacklogTest`, a hot key beside a move that does not end has its own range within 12 s, and bursts beside that move still move nothing.

**A hot spot keeps its evidence.** On five real workers, two had 28% of the keys each for six minutes, and no plan came. A move lasted for most of that time. After it, a plan that was not yet worth its bytes
counted as one that had failed, so its evidence was dropped and the next try was four minutes away. It is now tried every ten seconds as its evidence grows. By calculation, 5 GB are then shed after 200 s instead of 300.

## Workers that join or leave
Here calling moves off does work (`NeededMoves`). The usual plan is kept if it moves at most a tenth more than its moves from leavers and to newcomers, or a second's worth more.
So an even job keeps the planner's joining of fragments, and a small one is evened out for free. Otherwise only those moves are made, and any unevenness waits for a rescue's evidence.
That still trusted a passing load. One slow worker of five was replaced while a history was being sent to its partitions, so the plan shared those among three workers, and gave the spare others.
It moved 30% of the keys, and left the two workers above with 28% each. **Spares now replace leavers one for one** when there are as many of each, and no load is looked at.
A rescale changes everybody's share, so it still evens out the load of the last two minutes.

## Workers that come back
`ManyReturnsTest` loses a third of the workers and a broker for 20 s. Before, 25 to 27% of the keys ended away from their bytes. Now none do, and no event waits a second by ten seconds after the broker's return.
There were five causes, which we found by reading. We did not measure each by itself.

| cause | now |
| --- | --- |
| A restarted worker deleted its old files at the first audit of the store, within 5 s. Getting its ranges back was a race | It keeps them while it has no ranges or one is waiting, for two move deadlines at most |
| A file that was written before a cut made a worker seem to have its neighbour's part too | A range that has landed goes back only to its last owner |
| Only one returning worker was counted for each range | All are |
| One that came too late for the fast path got an even share of a job that was still short of workers | It gets what it holds, if that is half a share or more |
| It could displace a spare that stood in for somebody else | The worker that would keep the least leaves |

**Survivors still take a lost third at once.** Holding those ranges back for their owners would spare the survivors half as much work again, on cold state. But nothing tells the controller
that the owners will return, and every real loss would pay for the wait. What a survivor has fetched is wasted on a return, and that is all. **Returns are not gathered** either:
each plan moves only that worker's own keys, and waiting would keep them on the store for longer.

None of this has been run at full size.

## The planner's time
Thread time in ms on the tests' `Fleet`, with as many partitions as workers at the peak. Each is the median of five plans in a warm JVM. Nothing grows much faster than the fleet.

| workers at the peak | grow from 5/8 | shrink to 5/8 | a third is lost | a third is rescued | one is drained under a skew |
| --- | ---: | ---: | ---: | ---: | ---: |
| 320 | 5 | 6 | 3 | 7 | 14 |
| 960 | 33 | 20 | 12 | 20 | 38 |
