# OD10. Moves give windows that wait for a blocked partition later broadcast rows

**Fixed** from feature level 4, up to the limit of [OD10b](bug-OD10b-a-long-wait-blurs-the-steps.md). The error grows with each move, and the job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. One of two partitions was blocked for 80 s, the table changed 20 times a second, and the workers were restarted in turn. 112 of 742 windows had a price from over 0.6 s later, the worst by 1.5 s. With no restart the worst was 0.16 s.

## Cause
A range remembers which cut belongs to each step of its watermark. `RangeTurns.toStore` keeps 256 steps, by joining neighbours. The next owner joins the joined ones again, so the errors multiply.

## Fix
Steps are joined on a fixed grid of their due times, so joining them again adds no error. A commit keeps all that memory has, in a packed form. See [the decision](../decisions/steps-on-a-grid.md). The lead CD3 of an outside review was this bug.

Below level 4 a commit still keeps 256 steps, and a move after a wait of 80 s can blur them by 0.4 s.

## Test
`LaterPricesInABacklogTest.alsoIfTheirRangeMovedMeanwhile`, and `TurnStepsTest`. On real processes, the worst of 735 windows is now 0.2 s later.
