# Calls that wait

## The problem
In 0.1 a call that missed the cache threw an exception, the page was loaded, and the call ran again from its start. A call with
*n* misses therefore did *n²* work. To hide the round trips, every queued event was also rehearsed on the side, so each ran at least twice.

That was tolerable only for a job written around it. Somebody else wrote the metering job plainly from our documents, with one value and
one map, and it loaded history at 2,100 profiles a second where ours did 35,000. There was no way to call another system either: a 5 ms
HTTP lookup on the worker's one thread held a job to 65 events a second.

Three things had to stay true. A key's events apply in log order. A range commits a prefix of its log, which is what makes a handover one
offset. And the simulator runs the shipped engine on one thread, so that a seed replays.

## How a call waits
| option | cost of a miss | why not |
| --- | --- | --- |
| run the call again, as in 0.1 | the whole call so far | quadratic |
| futures in the API, as in Flink's asynchronous state | a closure | every author rewrites plain code as callbacks, so nobody's first job is fast |
| a virtual thread for each call | a handoff through a scheduler | there is no public way to choose the scheduler, so calls would leave the worker's thread and the simulator's control |
| **the JDK's continuations, behind a port** | copying a few frames | internal to the JDK, and needs two launcher flags |

We built only the last, and kept the first as its fallback. Virtual threads were ruled out by that argument and were **not measured in the engine**.

`Coroutine` is the port. Where a call cannot be parked (the flags are missing, or the stack is pinned), it is abandoned and replayed as before,
so a JDK that closes the door makes jobs slower and not wrong. The simulator runs both ways.

## What runs meanwhile
If the whole range waited for each miss, it would do one round trip at a time. So later calls start while the head waits.

- **Commit each key when it is ready, and record the holes.** A commit and a handover would then carry a set of offsets, and every model of
  the protocol would change. Not built.
- **Let a later call of the same key see its predecessor's uncommitted writes.** This needs a chain of overlays for each key, and a way to undo
  them when the predecessor fails. Not built. A follower waits for its predecessor to retire.
- **Run ahead on the state as it is, and retire in log order.** Each call keeps its writes to itself. At its turn the outcome is taken if no
  other call of its key has retired since it began. If one has, the call has still loaded its pages, and runs once more without a miss.

The last is how a processor runs instructions, and it left commits, moves and the models alone. Its price is that one slow call delays the
*results* of its whole range, though not the work.

A request to another system cannot be taken back, so a call makes one only when it can no longer become stale. Timers needed more thought than
events: which timer is due depends on clocks that move while a call is parked. The range therefore holds its clocks still wherever moving them
would put a timer before a call under way. The simulator found the case that we missed ([checking-calls.md](checking-calls.md)).

## Results
The plain job, with 10 GB a worker on 2-core machines. [docs/benchmarks.md](../docs/benchmarks.md#a-job-that-nobody-tuned) has the runs.

| | 0.1 | parked calls |
| --- | --- | --- |
| history through Kafka, profiles a second on five workers | 2,100 and falling | 23,450 from start to end, and 30,200 after `82bd60b` and `8daf29a` |
| processor time of a cold bill | about 2 ms | about 0.6 ms |

## Wrong guesses
- We expected the load of history to be bound by misses once they were linear. It was bound by the worker's thread, and a third of that went on seeking
  within a cached page from its first cell (`82bd60b`).
- We expected less work to shorten recovery on two cores. With parked calls alone it took longer: see [two-cores.md](two-cores.md).

## What is left
The aims for rescales and failovers are missed, by a wide margin. The worst seconds are the first three of a move, when a new owner has a cold cache. Profiles of
the old owners show no pause for garbage or locks of that length. We have not found the cause.

A call that hangs in the job's own code still holds its worker's thread. [A later page](calls-that-hang.md) says how that is contained.
