# CN2. A failover just before a shrink leaves the saved working set unused

**Open.** With a slow store, results are then late for several times as long. No answer is wrong.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A machine went silent as a shrink was ordered, and each request to the store took 1 s. Results were over 5 s late for 21 and 27 s. With no spare, that lasted 6 s.

## Cause
`JoinsAndLeaves.rehome` knows nothing of the waiting order, and gives the ranges to a spare, which the shrink releases two seconds later. That spare has none of the state, but any living predecessor counts as a source, so `WorkingSetCopy` never turns to the saved set.

## Test
`FailoverInAShrinkTest.alsoIfASpareHadTheRangesForAMoment` is expected to fail. It passes with no spare, and its results then take 3.4 s, against 9.2.

## A way around it
None is known.
