# K62. The `slow-follower` check could be nearly empty

**Fixed.** Rank check, weak check.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading. One metering run passed with few results due, so [the case that it was meant to check](../runs/shop-failures.md#small-batches-behind-a-slow-follower) had to be set up by hand.

## Cause
`Drills.slowFollower` waited for the results of whatever its own consumer had read after 10 s, which can be next to nothing. The seed picks the slow broker and the limit on batches.

## Fix
After those 10 s the drill now waits for 200 more input records, and then for the results of all that it has read. That is all that it required before, and more.
If `small-batches` has been made too, the drill then runs again in its hardest case: the outputs take the smallest batches, and the slow broker follows them all and leads the journal. That adds about a minute to such a run.

## Test
The drill is itself the test, and is not in CI. `chaos --operation=quota,slow-follower,small-batches --duration 20s --seed 9110001` passed on the engine of `6bfbb9f`; its results took 21 s.
The hardest case passed with seed 9405 on `504c9d45`, where its results took 17 s. It has not been run with the shop job, nor on an engine that fails it.
