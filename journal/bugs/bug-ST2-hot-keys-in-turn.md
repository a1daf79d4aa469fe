# ST2. When keys are hot in turn, the controller stops cutting them out

**Fixed.** The fourth hot key in a row got no plan, and the keys that shared its range waited 20 s. No answer was wrong.

## How it showed
In an outside test of 9d552cb60, five keys each got 60% of 5,000 events/s for 25 s, which is more than one of the six workers could take. Plans came after 7, 10 and 25 s, and then not at all.

## Cause
`Overloads` had one wait for the whole job. It quadrupled after every rescue, even one that had worked, and was reset only after 30 s in which no worker was overloaded.

## Fix
A very hot key in a range that is behind is cut out with no wait. Such a plan is made only if it gives that key its own range, so it cannot repeat. The wait between other rescues is kept for each worker.
Since cuts are now without number, each such plan also joins the ranges of keys that have cooled to their neighbours. See [the leader of thousands](../decisions/the-leader-of-thousands.md#hot-keys).

## Test
`HotKeysInTurnTest`, and `OverloadsTest.aWorkerDoesNotWaitForTheRescuesThatAnotherHasHad`.
