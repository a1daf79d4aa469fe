# OD6. Behind an idle partition, a backlog sees later broadcast rows

**Open.** Results get the prices of the time at which the worker came back. The job is healthy, and a controller ran throughout.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A `joinAsOf` had a quiet table with `idleAfter`, as the manual advises, and a broadcast table priced its results. After a worker's absence of 40 s, all 2,022 results had later prices, by up to 92 s. In calm they were 2 s late at most.

## Cause
When idleness raises a watermark, `PartitionTurns.onRaise` gives the whole rise the cut of the present. A job that keeps up makes that rise in many steps, each with the cut of its own time. The ticks still have those cuts. A window behind an idle partition takes the same path.

## Test
`LaterPricesInABacklogTest.norInABacklog` is expected to fail. The same job passes in calm.

## A way around it
Have the quiet topic's writer send a record every few seconds, in place of `idleAfter`.
