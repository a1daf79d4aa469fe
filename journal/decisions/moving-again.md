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

With 960 partitions, planning 600 → 960 workers takes 36 to 70 ms of thread time. An order for 780 that overtakes it takes 120 to 210 ms (three runs each, the first in a cold JVM).

## The cache that was left behind
| option | |
| --- | --- |
| Pull the working set from the last owner, as in any move | That owner has only what it touched. With plans that go home and nothing else, misses rose from 73,000 to 243,000 |
| Apply the writes made since to the frozen cache | Not built. Within seconds those writes lie in files as well as in the journal, and events would wait for all of them |
| Name the keys that were written since, and take all others as they are | Chosen. It costs about 3 bytes a written key in the handover, and nothing once a move has landed |

A written key costs what it does in any move, and the others cost no fetch. The same code serves the part of a cut range that stays, which used to pull its
working set from its own worker over TCP. [The model](../../verify/model/home.pml) has five safeguards. The least obvious is that a key must be copied, not moved,
while the frozen cache still answers others, since that cache may have the only copy of its last writes outside the journal.

## Wrong guesses
- *A handover always beats the controller's word.* The simulator showed one that did not, and its range came home cold. Notes are now taken whenever they come.
- *Landing sooner can only help.* Ranges that went home landed in 1.1 to 1.5 s, so the released worker exited before the next order, and that order got a cold JVM.
  A chain of five orders added 894 ms that way, and one in which no worker exited added 49 ms (`bench moves-small --cases orders`, 100,000 meters, one run each on busy cores).
  Workers that an overtaking order releases now stay for ten seconds.
