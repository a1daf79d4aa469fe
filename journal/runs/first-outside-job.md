# What the first job from outside ran into

Somebody who had written none of the operators built a job from the docs alone: JSON and Protobuf topics, state with a time to
live, a join as of event time, a re-key and a sliding window. Fed by `kcat` through a rescale, a savepoint, a refused upgrade and
a real one, it gave all 1,105 windows exactly as a script computed them. A second job from the savepoint gave its 870.
What went wrong lay beside that path.

| found | now |
| --- | --- |
| A tombstone that went to the dead letters still moved the watermark, to its Kafka timestamp. In a replay of old events, all the rest of its partition was late. | It moves nothing. |
| A timestamp of `Long.MAX_VALUE` passed its source, which had dead letters, and held a later stage, which had none. | It is a bad record at the source. |
| An interval join deleted a quarter of its interval in one call. For a busy key that was over 8 MB, and held the range for good. | At most 20 s at a time. |
| A timer of sliding windows that an upgrade had abandoned gave a window that does not exist, and deleted panes. | Timers off the grid are ignored. |
| State with a time to live was not found under its name by reads, and was silently null in the test kit. | `StoredState` maps the names. |
| A stage could never gain timers, so a job's first time to live cost it all its state. | It can from a savepoint. A partition that is cut within a grain starts as one range. |
| Nothing showed a watermark or counted late events. | `status` and the metrics do. |

**Watermarks in the status** cost a heartbeat one byte a range in a job without event time. Which range holds a stage back is worked
out from the status, by following the lowest watermark upstream, so workers do not report their frontiers.

**Left at first:** one event that is stamped far in the future, but within range, makes the rest of its partition late, and no
restart or savepoint lowers a watermark. A timestamp function could refuse such an event only by looking at a clock, and then a replay might decide
otherwise. `aheadAtMost` now compares the event with its Kafka record's timestamp, which is in the log. It is not the default: a job may well go by times that lie ahead, such as deadlines.
