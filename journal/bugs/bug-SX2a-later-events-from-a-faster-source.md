# SX2a. An event of a faster source can cancel a timer that was due before it

**Open.** Wrong answer.

## How it showed
Found in an outside reading of 47b3386f1, and then shown in the simulator. A timer is to fire before the records that Kafka takes after its time. A late payment nevertheless cancels its deadline, if another partition is behind.

## Cause
A range has one input clock, which is the lowest of its sources. It does not hold a record for a timer, so the records of a source that is ahead run first. That concerns:

- a later stage, whose sources are the ranges that send to it;
- an input that has gained partitions;
- a stage on the way to a broadcast lookup, whose timers also wait for a poll of the tables.

Besides, nobody knows when a record arrived in a [gap](../../docs/guarantees.md#the-order-of-two-topics). The timer then waits for all of the gap's records, which is the side on which no saved event is passed. It does the same if the ticks cannot be read for 12 s, or if the leading controller's clock was behind when it began to lead.

## What would mend it
Each record would carry the time of its arrival, and wait in its key's state behind that key's overdue timer, as records wait for their turns. That needs a new format. Leaving the record in the queue instead would deadlock, since the marks that the timer awaits lie behind it.

## Test
`TimersBeforeLaterEventsTest.inALaterStageWhileOneOfItsSendersIsBehind`, which is expected to fail.
