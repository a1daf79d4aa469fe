# Reading from a follower in the worker's zone

With three zones, two thirds of a job's input crosses a zone on its way from the leader, and clouds charge for that. `client.rack` was ignored.

## What a follower may say
One broker's "this is the end" proves nothing, and a follower's proves less: it is always a little behind, and may be cut off. Its records are sound, though, since it serves only those below its high watermark.
So a follower's answer is used only if it has records. For anything else the leader is asked, and then keeps that partition's reads for a second, or for a minute after a failure.
The engine therefore needed no change. All that it sees is a read whose end is too low, as from a deposed leader. The workload `PARTS` now answers so, and 40 seeds of `ALARMS` and 60 of `INPUTS` passed once with the same.

| option | for | against |
| --- | --- | --- |
| Kafka's way: the leader redirects | The operator picks the policy. | It needs `replica.selector.class` on the brokers, and a trip to the leader for each lease. |
| **The client picks from the in-sync replicas in its metadata** | It needs only `broker.rack`. | Its list can be 30 s old. A follower that has fallen out of sync and still trickles delays its partitions for that long. |

Only the second was built. Tables stay with the leader, since replicas are compacted apart and a load compares a scan with later reads. Brokers before Kafka 4.1 are left out,
because the check for their lost tails belongs to one broker's process.

## What it gains
Three brokers in three racks and two one-worker metering jobs shared four crowded cores. Both jobs read the same six partitions at 3,000 events a second, and one had `client.rack`.
The bytes are all that the worker received from brokers in each of three rounds of 10 s, by `ss`.

| | from other zones, MB | from its own, MB | mean latency, ms |
| --- | --- | --- | --- |
| leaders only | 4.15, 4.14, 4.19 | 1.69, 1.69, 1.72 | 130, 136, 89 |
| `client.rack` | 0.46, 0.48, 0.21 | 5.37, 5.34, 5.67 | 139, 149, 96 |

That is about 90% fewer bytes from other zones, for 7 to 13 ms on a machine so busy that the latencies say little else. Journals and outputs are still written to leaders in any zone.
The job with `client.rack` then went through a rescale, a killed worker, and a pause and a kill of its zone's broker. Each of its 60 meters had exactly its 4,250 events.
