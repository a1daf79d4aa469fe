# OD10. Moves give windows that wait for a blocked partition later broadcast rows

**Open.** The error grows with each move, and the job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. One of two partitions was blocked for 80 s, the table changed 20 times a second, and the workers were restarted in turn. 112 of 742 windows had a price from over 0.6 s later, the worst by 1.5 s. With no restart the worst was 0.16 s.

## Cause
A range remembers which cut belongs to each step of its watermark. `RangeTurns.toStore` keeps 256 steps, by joining neighbours. The next owner joins the joined ones again, so the errors multiply.

## Test
`LaterPricesInABacklogTest.alsoIfTheirRangeMovedMeanwhile` is expected to fail. It passes with no move.

## A way around it
Mend a blocked partition before you rescale or upgrade.
