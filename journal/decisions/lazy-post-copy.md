# Ownership first, state later: lazy post-copy

**Problem.** A job with 10 GB a worker must grow by 60% each evening, and add under 500 ms to p99 as it does. Each new worker needs about 6 GB,
which takes most of a minute to send.

Lazy post-copy was the premise of the project, so we built no other way. The rows are **measured on the engines that take them**, with
1 GB a worker (medians of three runs at `46879f8`; [later ones](../runs/earlier-benchmarks.md#against-flink-and-kafka-streams) are like them). They compare whole engines, and not just the idea.

| option | added p99 | new workers carry their share after | |
| --- | --- | --- | --- |
| stop, and restore from a checkpoint (Flink) | 13,144 ms | 2.5 s | Every key waits, moved or not. |
| copy first, then switch (Kafka Streams) | 2,584 ms | 63 s | The help comes last, when an overloaded job needs it first. Most of this is Streams' shortest probing interval. |
| keep state in a remote store (Flink's ForSt) | [3,670 to 4,492 ms](../runs/earlier-benchmarks.md#smaller-and-with-forst), with a fifth of the state | | It still restarts, and drained under half as many events a CPU-second as with RocksDB. |
| **switch first, and fetch on first touch** | **26 ms** | **0.3 s** | The state takes 4.4 s to follow. |

The idea is that of post-copy migration of virtual machines, and of Rocksteady and Meces. Three choices make it work here.

- **Fetch pages, not keys.** Whole keys [lost by a factor of fifty](first-touch.md).
- **Give everything a durable twin.** In plain post-copy, losing either end in mid-move loses the state. Here all that the old owner holds is also in
  the journal or the store, so losing it changes where we read and never what. A failover is then [a move with no source](failover-from-the-store.md), and needs no path of its own.
- **Keep a range's events in order.** Letting a key overtake one that waits would hide some misses, but a commit would no longer be an exact prefix of the
  partition. We rehearse the events behind a miss instead, and [fetch their pages together](misses.md).

**The price.** A move competes with live traffic for the network, so it has to be [paced](pacing.md). And a job whose keys all need cold state at one moment
waits for it: that [added up to 10 s](quarter-hour.md), until the metering job read ahead.
