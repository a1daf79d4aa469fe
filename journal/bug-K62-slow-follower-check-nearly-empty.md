# K62. The `slow-follower` check could be nearly empty

**Open.** Rank check, weak check. The `slow-follower` drill of `tidewater chaos` now requires results for at least 200 records, but meets its hardest case, the smallest batches behind the slow broker, only by chance. Run `--operation=slow-follower,small-batches` on several seeds.

## How it showed
It was found by reading. One metering run passed with few results due, so [the case that it was meant to check](shop-failures.md#small-batches-behind-a-slow-follower) had to be set up by hand.

## Cause
`Drills.slowFollower` waited for the results of whatever its own consumer had read after 10 s, which can be next to nothing. The seed picks the slow broker and the limit on batches.

## Fix
Partly fixed. After those 10 s the drill now waits for 200 more input records, and then for the results of all that it has read. That is all that it required before, and more.
It still does not set the limit on batches or choose the broker. A fixed drill would set the lowest limit, and slow down a follower of the outputs.

## Test
The drill is itself the test, and is not in CI. `chaos --operation=quota,slow-follower,small-batches --duration 20s --seed 9110001` passed on the engine of `6bfbb9f`; its results took 21 s.
What is left is a matter of chance in a run on real processes, which no test can be expected to show.
