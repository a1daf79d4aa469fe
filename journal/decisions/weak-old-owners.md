# A weak old owner

## The problem
In [the 2 TB grow](../runs/the-fleet-on-separate-machines.md) events waited up to 9.7 s, and the laggards were old owners on hosts that were short of processor time.
At 10 GB a worker, a grow in a billing run landed after 273 s, and once after 422 s.

We first read that run as ranges that stood still. Its table shows otherwise: the longest wait *rose* with an event's send time, by 0.6 s in each second. So they ran at about 60% of their rate.
No logs were kept, so the cause is still not known, and a worker now [logs its long waits](../../docs/monitoring.md#logs). Reading the code showed three ways in which a slow source sets the speed of others.

1. A hedged miss needs the range's spans, and only the old owner sent those. A bulk connection that is slow to open has the same effect, for up to 6 s.
2. A source that answers anything is never doubted, and earns more patience. Each miss then waited 240 ms for its hedge, which held a range to 2,100 misses a second.
3. A busy source, or a queue of fetches, cut the copy to 4 MB/s. Only that copy ends the misses that keep the source busy.

## Options
| option | |
| --- | --- |
| Fence a slow source | It costs its other ranges a failover, and a fleet always has some slow machine |
| Shorter timeouts | They do nothing about a source that answers just in time |
| Leave the source, and read the spans from the journal | A journal that has been lost would then stop a move that the source could finish |
| **Race the twins against the source** | Chosen. It costs a second or two of processor time, so it waits until events are 400 ms late and the loop is partly idle |
| Always copy files from the store | It gives up compression, and makes every move depend on the store's speed. Not built |
| A busy source declines pieces | It needs no new field, but stops the copy while the store is away. Not built |
| **The new owner spares a strained source** | Chosen. It knows how both the source and the store are doing. [The protocol](../../docs/protocol/moves.md) has the rules |

## What each change gained
In `WeakSourceTest` the source answers fetches after 600 ms, its bulk lane opens after 5.9 s, and every key sends one event. The times are simulated.

| until the last result, ms | 3,000 keys | 6,000 keys |
| --- | ---: | ---: |
| hedged spans, and patient hedges of misses | | 5,458 |
| impatient hedges, and spans only from the source | 3,249 | |
| both | 1,355 | |

With each piece of a file kept for 5.9 s, a small move landed after 13 s instead of 24. Restoring the saved working set beside the briefs was not measured by itself.

On real processes, a busy loop shared the old owner's one core from the start of the grow:

    ./tidewater bench moves-small --jar plain-job.jar --generator com.kestrel.metering.History --cases bills --steps grow --workers 1 --peak 2 \
      --meters 12000 --aged-days 0 --rate 4500 --link 0 --slow-s3 --worker-heap 1500m --set move-deadline=30s

| | worst second's p99, ms | steady p99, ms | landed, s |
| --- | ---: | ---: | ---: |
| `45f6051f` | 1,442 | 113 | 38 |
| `b91f7d09`, which also has [cheaper misses](around-a-miss.md) and other work | 731 | 118 | 29 |

Each is one run on a shared machine, with every answer right. Bytes from the store are not charged the benchmark's 16 ns, which favours the second. **It still misses the 500 ms.**
Its worst second is the move's third, when both workers are compiling.

## A weak new owner
In a shrink on separate machines, one new owner was about a second late, on and off. That halved its copy again and again, but never lasted long enough for [the trial of yielding](bills-in-a-move.md#when-yielding-is-in-vain).
It copied at 4.7 MiB/s for over five minutes, and paid for remote misses all that time. A copy that is past its deadline now keeps its even pace while there are such misses, unless commits are delayed or events are 2 s old.
Doing so before the deadline would trade the promise on latency for the one on landing. Only a unit test shows this rule.

## Not built
- **A second attempt to dial** while the first is unanswered. New owners dial before the flip, and the hedges above cover a connection that is still not open.
- **Putting a source's own events before fetches.** Events wait for either, and a fetch has no cheaper place to go.
