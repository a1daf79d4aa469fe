# Late events are let through at the source, and a key is erased in event time

## The problem
A trial wrote a billing job on `f82a90be`. Its invoices needed a `process` function with timers, since a window gave one result and had no months. Late usage never reached a join or a window,
so no invoice could be corrected. A deleted customer's state stayed.

The options below were weighed by argument. Only the winners were built, so the others have no figures.

## Where lateness is allowed
- **On the window, as in Flink.** Behind an internal topic the watermark depends on timing, so two runs would drop different events.
- **On the window, and passed up to the source by the pipeline.** Every other branch of that source would silently get late records too.
- **On the source.** The log alone still says which events count, and a stage's watermark is never ahead of its source's. So a window that is kept for the same time has every cell that a record can ask for.
  This won. An operator that would be wrong with late records refuses to build. Flink instead emits a second result from a plain window, which a later sum counts twice.

The first design asked the watermark whether a record was a correction. That is wrong behind an operator that holds records back, since the watermark can be past a window whose timer has yet to fire.
The window's cell now says whether it has closed.

A window of the calendar is stored under its first day, and not under its first millisecond. New rules for a zone move the millisecond, and the window's timer would then find no cell.

## Cost
These are microseconds of the engine's thread for each event, in the test kit: a backlog of 200,000 events over 1,000 keys, three runs each after one to warm up, on a busy machine.

| counting in | runs |
| --- | --- |
| a tumbling window | 1.9, 2.2, 3.0 |
| months with updates | 4.0, 6.0, 2.5 |
| the same behind `erasedBy`, with a timestamp of its own for each event | 30, 31, 27 |

The last has a second stage, and stores each record with a timer.

## When an erasure takes effect
- **When it arrives.** After an outage the tombstone can overtake a month of usage. The job would lose an invoice that was due before the erasure, and then build new state from the rest.
- **By a command to the key's owner.** That has the same race with a backlog, and a job that starts from a savepoint would forget it.
- **At the tombstone's event time.** This won, since the result follows from the logs. It costs what `inTimeOrder()` does: a stored copy of each record, and the lateness in latency.

Timers lie in the order of their times, so the engine cannot list one key's. An erasable operator notes each timer in the key's state, which is one more write for each timer.
To leave them would have called a function with state that it did not expect to be empty.
