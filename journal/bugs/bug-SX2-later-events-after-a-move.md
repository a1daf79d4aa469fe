# SX2. After a move in a backlog, later events cancelled timers

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. A job that was 15 s behind grew to two workers, and missed 17 to 30 silences.

## Cause
The steps of an input clock were only in memory. A new owner asked for the present end, so each overdue timer waited for the whole backlog.

## Fix
A range takes the past ends from the ticks; see [the decision](../decisions/overdue-timers-go-by-the-ticks.md). That covers a first stage with one source. [SX2a](bug-SX2a-later-events-from-a-faster-source.md) is the rest.

## Test
`TimersBeforeLaterEventsTest.afterARescaleInABacklog`, and the check of twins.
