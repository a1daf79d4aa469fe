# CP1. Compaction was cut down to single hashes

**Fixed.** It needed files of a few bytes, which only tests set.

## How it showed
An early `ReturnUnderBacklogTest` ran out of heap inside `CompactionPlanner`, once a range had more than 32 layers.

## Cause
The planner halves a stack of layers until it is small enough. A layer's size is rounded up to a byte, so a stack with more layers than the limit has bytes never was.
Halving then ended only at single hashes, of which a partition has a billion.

## Fix
A stack is no longer halved once its layers have less than two bytes each, on average. So the number of pieces is bounded by the bytes, whatever the limit.

## Test
`CompactionPlannerTest.moreLayersThanAFileHasBytesAreNotCutDownToSingleHashes`.
