# A table's past is recorded

## The problem
Three things were worked out from what Kafka holds today: whether a stream had begun, which rows a load may leave out, and how long tombstones had been kept.
Each gave wrong joins. Only the options that won were built, so the others are judged by argument.

## Whether a stream has begun
| option | verdict |
| --- | --- |
| Any saved offset above 0. | A stream that was never read can start there, and would skip its table's load. |
| The stream awaits no table. | It awaits its table again whenever that is blocked. |
| Record it when the first wait ends, with the time when the load began. | Won. The time keeps a later wait from turning a backlog into a backfill. |

A table in another topic may be a copy of its unread changes, or a new dump. Only `copy-unread` knows, so it leaves a note.

## Rows that are deleted later
| option | verdict |
| --- | --- |
| Take them, with no guard. | After an election a row could stay for ever. |
| Leave them out only from compacted topics. | The policy can change, and a compacted topic has recent history too. |
| Count every gap from the job's creation. | A job that waited a day for workers would block. |
| Block at any gap after an election. | An old compacted topic is full of gaps, so routine maintenance would stop a load. |
| Record the span of their tombstones and the leader epoch. | Won. The scan already finds them, and they lie where that replica has not been cleaned. |

Restatements carry the span, and the commit that first takes such a row restates. So commits need no new field.

## The retention of tombstones
| option | verdict |
| --- | --- |
| Keep the lowest value ever seen. | Raising it before a planned outage would never help. |
| Each range keeps the value from when it last kept up. | Every worker would poll, and none sees a raise while the workers are down. |
| The leader logs each change. | Won. An old value matters only as the time up to which it could remove a tombstone, so the history is one number. |

The operator's word is kept as offsets. The first idea was a time, but with a retention of seconds that would run out before the table had caught up.
