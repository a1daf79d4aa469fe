# A miss in a move

## The problem
While a range's state is on its old owner, its events cost 1.5 to 3 times as much, and a receiver that is nearly full falls behind by seconds ([K46](../bugs/bug-K46-latency-not-shown-at-size.md)).
We profiled both ends with async-profiler, in `bench moves-small` with two cores a worker. Other work kept the machine's load at about 60, so trust the shares more than the sums.

## Restarts instead of parking
To park a call took 54 µs of a full receiver's loop, nearly all to walk its stack for held monitors. To unwind one takes 3 µs. Most calls miss a few µs after their start,
so such a call is now unwound, and starts again with the pages that were loaded for it (`CallRestarts`). The loop's adapter says whether a call has run for less than parking would take (`ShortRuns`).

## Fewer messages
On a busy loop the misses of all ranges leave together, up to every 8 ms, and each reads up to four times as far ahead (`FetchBatching`). A fast copy asks for three chunks at once.
