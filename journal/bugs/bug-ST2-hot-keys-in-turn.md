# ST2. When keys are hot in turn, the controller stops cutting them out

**Fixed.** The fourth hot key in a row got no plan, and the keys that shared its range waited 20 s. No answer was wrong.

## How it showed
In an outside test of 9d552cb60, five keys each got 60% of 5,000 events/s for 25 s, which is more than one of the six workers could take. Plans came after 7, 10 and 25 s, and then not at all.

## Cause
`Overloads` had one wait for the whole job. It quadrupled after every rescue, even one that had worked, and was reset only after 30 s in which no worker was overloaded.

## Fix
A very hot key in a range that is behind is cut out with no wait. Such a plan is made only if it gives that key its own range, so it cannot repeat. The wait between other rescues is kept for each worker.
Since cuts are now without number, each such plan also joins the ranges of keys that have cooled to their neighbours. See [the leader of thousands](../decisions/the-leader-of-thousands.md#hot-keys).

## A second cause
One of three runs of the same test on b45f594d4 again had a wait of 20 s, on a machine so busy that a worker took only 1,200 events a second. Every key had been cut out within 6 s.
But a key that is hot no more has no arriving load, whatever its backlog. When a later plan gave that key's worker the range beside it, the planner joined the two, as it does any neighbours with one owner.
The neighbours then waited behind the old backlog. The failed run kept no logs. In the next, one such joined range had a lag of 7,408.

A relief now leaves each range of one key apart, so only the rule for cooled keys joins it, and that requires an empty backlog. **A rescale or a rebalance can still join such a range.**

## Test
`HotKeysInTurnTest`, `ReliefTest`, and `OverloadsTest.aWorkerDoesNotWaitForTheRescuesThatAnotherHasHad`.
