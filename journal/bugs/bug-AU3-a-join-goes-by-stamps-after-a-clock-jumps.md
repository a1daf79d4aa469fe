# AU3. After a node's clock has jumped, a `join` goes by timestamps

**Open.** An event can get a change that reached Kafka after it, although a controller saw both arrive.

## How it showed
It was found in an outside audit of 47b3386f1. The check of twins had been told to excuse it (8d3bf374d). In the test below, a change is stamped 1 s before an event and reaches Kafka 3 s after it. The event gets that row if the worker's clock jumps before it reads them, and otherwise the one before.

## Cause
A join compares the times at which nodes saw records arrive. `JoinRule.isSurelyBefore` trusts no such time from before a leap of the job's clock, so `RowChoice` falls back on the timestamps. The order is known all the same: the ticks have it as offsets, which is what a broadcast lookup compares.

## Test
`GapsInTheTicksTest.alsoIfANodesClockHasJumped` is expected to fail. It passes with no jump.

## A way around it
Use `joinAsOf`, or give both topics `LogAppendTime`.
