# WC1. On a worker whose clock is slow, a gap's events get later rows behind a `keyBy`

**Open.** Wrong answer, while the job is healthy. The senders' clocks are right.

## How it showed
The twins excused every later row in a gap if a node's clock might jump, and no open bug stood behind that. Without the excuse, 32 seeds of `NODES_WITH_WRONG_CLOCKS` passed, but seed 321 of `LOOKUP_BY_A_TIMER` failed. Its worker was nearly four minutes slow. That seed was not traced further, and a script with such a worker then gave 9 of 20 events later rows.

## Cause
A record's timestamp chooses its cut, and also the time at which its turn is due. `WindowCuts.dueMillisIn` puts the timestamp on the job's clock by the lowest time of day. By a slow clock, all of a gap's records seem to lie beyond its end, so all are due there. A later stage then takes one partition's records before another's, and no key goes back to an older table.

## What a fix needs
The brokers' time would be right here, and wrong where the journal's broker is the one that is fast. A worker that has just started cannot tell which of the two it is, unless it polls the other brokers, as it does only for timers. That was not tried.

## Test
`StampsInAGapTest.alsoOnAWorkerWhoseClockIsSlow` is expected to fail. The twins still excuse later rows in a gap under wrong clocks, but no longer for an event that looks its row up before any `keyBy`.

## A way around it
Leave a controller running, or set the worker's clock before it starts.
