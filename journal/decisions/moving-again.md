# Moving again

On separate machines, orders that overtook each other added 21 to 77 s to p99. Orders that ended at the first size left 35% of the keys away from their bytes,
and the same order given twice moved 31% of the keys and then 44%. The planner knew only who owned a range, not who had it. A range that did come home
found its files there, but its warm cache on that very worker was dropped.

## Where a plan starts
| start | result |
| --- | --- |
| The present owners | As above |
| Everything at home | Not enough alone. From 5 → 8 → 7 it may plan all of the grow again, and throw away what has arrived |
| Moves go on, but a leaver's ranges go home, and a worker that is called back gets its own | Built first. After 5 → 2 → 4 → 3 → 5, two pieces that the middle plans had cut were still away from their bytes |
| Both of those, keeping the cheaper | Chosen. That chain and 5 → 8 → 6 → 7 → 5 end in exactly the first layout |

A plan's cost is the state that ends away from its bytes, plus a quarter of the state that changes owner. The quarter is a guess. Any weight under 1 sends all home when it can.

**A third start.** On real machines, with 40 partitions, a chain still passed one partition from new owner to new owner four times. Both starts let the planner choose afresh which keys leave home,
and a handover cost the same whether or not the taker had a cache. The third start (`WarmOwners`) has each home give first to the present owner, and then to earlier ones.
State that goes to a worker that has never had it now counts once more in the cost. This is the share of all keys that five orders give to such workers (`OvertakingPlansTest`). One order gives 37.5%.

| partitions | chain | before | now |
| ---: | --- | ---: | ---: |
| 40 | 5 → 8 → 6 → 7 → 5 → 8 | 62.5% | 47.5% |
| 8 | the same | 58% | 52% |
| 320 | 200 → 320 → 240 → 280 → 200 → 320 | 61% | 57% |
| 40; 8; 320 | the same chains as shrinks | 47.5; 53; 58% | 47.5; 49; 58% |

The price is more cuts and more planning. The large grow ends with 350 ranges instead of 320, and its later plans take 22 to 50 ms instead of 13 to 30.

With two starts and 960 partitions, planning 600 → 960 workers takes 36 to 70 ms of thread time. An order for 780 that overtakes it takes 120 to 210 ms (three runs each, the first in a cold JVM).

## The cache that was left behind
| option | |
| --- | --- |
| Pull the working set from the last owner, as in any move | That owner has only what it touched. With plans that go home and nothing else, misses rose from 73,000 to 243,000 |
| Apply the writes made since to the frozen cache | Not built. Within seconds those writes lie in files as well as in the journal, and events would wait for all of them |
| Name the keys that were written since, and take all others as they are | Chosen. It costs about 3 bytes a written key in the handover, and nothing once a move has landed |

A written key costs what it does in any move, and the others cost no fetch. The same code serves the part of a cut range that stays, which used to pull its
working set from its own worker over TCP. [The model](../../verify/model/home.pml) has five safeguards. The least obvious is that a key must be copied, not moved,
while the frozen cache still answers others, since that cache may have the only copy of its last writes outside the journal.

## Recent changes
Until some epoch has saved a range's inherited spans, every later epoch inherits them too. Each fetched them from the start, even from its own worker, and went on fetching and folding them after it was frozen.
An epoch now begins with what its worker has of them, and a frozen one asks for more only if a read needs them. Not compressing an answer to the worker itself was built too, and taken back: it was a special case with no measured gain.

That is less work, but **we could not show that events feel it**. These are the worst seconds' p99 in ms, with the plain job and one core a worker on a crowded machine. Every answer was right.

    ./tidewater bench moves-small --jar plain-job.jar --generator com.kestrel.metering.History --cases orders --steps grow,shrink --workers 1 --peak 2 \
      --meters 120000 --history 300 --aged-days 0 --rate 14000 --link 0 --worker-heap 1500m --warm-up 35s --set move-deadline=20s

| builds | grow, before | after | shrink, before | after |
| --- | --- | --- | --- | --- |
| differing only in these changes and the third start | 2,818; 1,558 | 1,860; 893 | 1,119; 658 | 1,073; 440 |
| with other changes between them, and a warm-up of 25 s | 1,883; 1,070 | 2,454; 3,697 | 621; 695 | 918; 1,347 |

The run with 3,697 had a p99 of 1.3 s before any order. With two workers the third start has nothing to choose, so it has not been timed at all.
A profile from before the changes had both cores full for the whole chain. The compilers took 20 to 28%, the network 14%, the collector 6 to 10%, and folding spans 3 to 4%.
That chain of shrinks had a worst second of 628 ms, and a single shrink 370. So moving again still costs more than moving once.

## Wrong guesses
- *A handover always beats the controller's word.* The simulator showed one that did not, and its range came home cold. Notes are now taken whenever they come.
- *Landing sooner can only help.* Ranges that went home landed in 1.1 to 1.5 s, so the released worker exited before the next order, and that order got a cold JVM.
  A chain of five orders added 894 ms that way, and one in which no worker exited added 49 ms (`bench moves-small --cases orders`, 100,000 meters, one run each on busy cores).
  Workers that an overtaking order releases now stay for ten seconds. Quicker spans showed the other half of that: active workers lost their frozen caches between two orders. They now keep them as long.
- *A range that comes home waits for its spans.* It does not. Until they are folded, its misses go to the frozen copy on the same worker. But the benchmark's slow wires charged for those messages, which no real network carries.
