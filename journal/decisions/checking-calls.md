# Checking the calls that wait

Somebody who had not written [the window of calls](../../docs/protocol/calls.md#calls-that-wait) read it for faults, and then gave it a checker, a model
and planted bugs. The rules for stale calls and for requests held. What broke lay at their edges.

| fault | found by | test |
| --- | --- | --- |
| A call that was parked inside `synchronized` hung the worker as soon as another wanted that monitor. | reading, then a ten-line program | `ContinuationsTest`, `ServicesIT` |
| A call that was run again got its replies by position, so a job that caches answers got one request's answer for another. | reading | `ServicesTest` |
| After an outage, every call that had failed ahead of its turn blocked the range again. 6 of 1,000 events got through in three failure timeouts. | reading | `ServiceOutageTest` |
| A call's first request was repeated if other keys' timers had pushed its own out of view before its second. | reading | `ServicesTest` |
| A processing-time timer saw a time of day before its own, if the clock jumped back while it waited. | the simulator | a planted bug |
| A lost run that was rewritten while a working set was being saved ended up beneath it. | reading | `LineageTest` |

## Monitors
We had assumed that a continuation which holds a monitor refuses to yield. That was so until JDK 24. Now it yields, the monitor stays locked, and the next
continuation to enter it blocks the thread that would have resumed the first. `ConcurrentHashMap.computeIfAbsent` around a lookup is enough.

| way to tell that a monitor is held | cost of one suspension | drawback |
| --- | --- | --- |
| none | 0.6 µs | hangs |
| `-XX:LockingMode=1`, under which the JVM refuses again | not measured | deprecated |
| `ThreadMXBean` | 80 to 140 µs | |
| `LiveStackFrame` | 20 to 25 µs | needs `--add-opens` |

These are for a stack of 15 frames, on a busy machine. We took the last, with a budget of 20,000 looks at once and 2,000 a second after that. A worker that has found a monitor looks every time.
So a rare path through `synchronized` in a busy worker can still escape, and the guide says to hold no lock. Looking every time would be sound, and would take a fifth of a core at 10,000 waits a second.

## What the simulator could not see
Three planted bugs went unnoticed in their first short hunts, and each got a better aim.

- A merge across a working set gives a wrong answer only if a failover reads that file before it is replaced. `WorkingSetChecker` now compares the file with the other layers, and objects at seed 2.
- A mark that passes a parked timer matters only if its range is the slowest sender. `MarkChecker` now reads the marks themselves.
- No grain had more timers than its range keeps in view. The senders now crowd one from time to time.

Three safeguards have no planted bug. Two are too narrow for the simulator, and have example tests: the place that is reserved for the next working set, and a call that has
already asked. The third is that a working set is uploaded only once its writes count. Without it no answer changes, since the commit that names the file is sealed after those writes.
