# The main job, before and after the features for a Kafka shop

Commits in parts, registries, broadcast tables, growing inputs and changes of the graph all touch the path of an event. The metering job must not pay for them.
`0be9cb75` and `bcff24ce` ran in turn, with [the manual's command](../../docs/benchmarks.md#the-cost-of-an-event) and a new seed each time. Every answer was right.

| three runs each | before | after |
| --- | --- | --- |
| a worker's CPU for an event, draining, µs | 6.6, 6.0, 6.6 | 5.5, 5.3, 8.0 |
| the same at 15,000 events/s | 19.4, 19.8, 24.0 | 18.2, 17.2, 22.3 |
| p99 at that rate, ms | 34, 36, 58 | 34, 34, 42 |

The host withheld 12% of the processor time in both third runs. The medians are no worse. Work on the cost of an event landed between the two commits too, so a small cost of the features could be hidden.
The manual had 17.1 µs for the steady rate at `3064a4c6`, with a longer warm-up and a hold of 50 s, which leaves the compiler a smaller share.
