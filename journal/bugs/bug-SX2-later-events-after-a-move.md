# SX2. After a move in a backlog, later events cancel timers

**Open.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. A job that was 15 s behind grew to two workers, and missed 17 to 30 silences.

## Cause
The steps of an input clock are only in memory. A new owner asks for the present end, so each overdue timer waits for the whole backlog.

## What would mend it
Take the past ends from the ticks. e726fbf4e does that and passes the test below. It is in the history but not in the tree, since nobody has tried it on real processes.

## Test
`TimersBeforeLaterEventsTest.afterARescaleInABacklog`, which is expected to fail.
