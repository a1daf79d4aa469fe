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
| a virtual thread for each call | a handoff through a scheduler | there is no public way to choose the scheduler, so calls leave the worker's thread and the simulator's control; [measured](#virtual-threads-measured) at twice the cost with no misses, and far more with them |
| **the JDK's continuations, behind a port** | copying a few frames | internal to the JDK, and needs two launcher flags |

We built the last two. Continuations won, and the first option is their fallback.

`Coroutine` is the port. Where a call cannot be parked (the flags are missing, or the stack is pinned), it is abandoned and replayed as before,
so a JDK that closes the door makes jobs slower and not wrong. The simulator runs both ways.

### Virtual threads, measured
`fa1fea07` puts virtual threads behind the port, and `5979f231` takes them out again. The loop and the call's thread hand a turn back and forth, so that only one
runs at a time. Calls that never suspend all reuse one thread. Each side spins for its turn before it parks: 20 µs, unless `-Dtidewater.spin-nanos` says otherwise.

We measured that change on top of `c7c3d43`, taking turns with continuations on 32 idle AMD EPYC cores. Every run that finished had every answer right.

    hits="./tidewater bench throughput --history 96 --drain 10s --hold 0s"
    $hits --set cache-bytes=8MiB --backlog 300000                             # misses, large
    $hits --set cache-bytes=2MiB --backlog 30000 --meters 20000 --bill 500    # misses, small

| load | calls park on | thousand events a worker CPU-second | thousand events a second, two workers |
| --- | --- | --- | --- |
| hits | **continuations** | **128, 131, 112** | **491, 496, 440** |
| | virtual threads | 56, 57, 63 | 275, 274, 285 |
| | the same with no spin, and `--backlog 300000` | 22, 18, 18 | 38, 31, 31 |
| misses, large: about 2 an event | **continuations** | **11.6, 13.4, 12.5** | **54, 66, 61** |
| | virtual threads | 2.1, cut off, cut off | 5.3 |
| | the same with no spin | cut off three times | |
| misses, small: about 1.4 an event | **continuations** | **13.4, 16.7, 13.8** | **57, 76, 58** |
| | virtual threads | cut off, 1.7, cut off | 3.8 |
| | the same, spinning for 500 µs | 1.2, 1.2, 1.3 | 6.7, 5.8, 7.3 |

We had not expected virtual threads to be so slow, and our time limits (130 s or less for a large run, 60 s for a small one) cut off those runs before they reported.
Where we have their last lines of progress, they showed 2,300 to 4,900 events a second.

With no misses, a spin avoids the scheduler, but two threads then burn processor time for one thread's work. A suspended call's thread cannot spin, since its page is too far
away, so every miss must wake a thread. We suppose that this is why a longer spin helps so little, but took no profile. We did not try two cores, where a spin would take the core
that the other side needs. Nor do virtual threads free us of the JDK's internals: a call that is suspended inside `synchronized` still hangs the loop, so the check for monitors stays.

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

A request to another system cannot be taken back, so a call makes one only when it can no longer become stale. Since [K42](../bugs/bug-K42-hang-on-old-state.md) the same goes for reading state. Timers needed more thought than
events: which timer is due depends on clocks that move while a call is parked. The range therefore holds its clocks still wherever moving them
would put a timer before a call under way. The simulator found the case that we missed ([checking-calls.md](checking-calls.md)).

## Results
The plain job, with 10 GB a worker on 2-core machines. These figures are of `53308ba`; [docs/benchmarks.md](../runs/earlier-benchmarks.md#a-job-that-nobody-tuned) has the current ones.

| | 0.1 | parked calls |
| --- | --- | --- |
| history through Kafka, profiles a second on five workers | 2,100 and falling | 23,450 from start to end, and 30,200 after `82bd60b` and `8daf29a` |
| processor time of a cold bill | about 2 ms | about 0.6 ms |

## Wrong guesses
- We expected the load of history to be bound by misses once they were linear. It was bound by the worker's thread, and a third of that went on seeking
  within a cached page from its first cell (`82bd60b`).
- We expected less work to shorten recovery on two cores. With parked calls alone it took longer: see [two-cores.md](two-cores.md).

## What is left
Parking alone missed the aims for rescales and failovers by a wide margin. [A later page](two-cores-in-a-move.md) has the causes.

A call that hangs in the job's own code still holds its worker's thread. [A later page](calls-that-hang.md) says how that is contained.
