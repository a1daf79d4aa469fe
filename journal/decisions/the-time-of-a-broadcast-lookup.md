# A broadcast lookup goes by timestamps only when it is behind

A backlog saw the latest rows ([KN4](../bugs/bug-KN4-broadcast-has-only-latest-rows.md)). The fix had to keep two promises: an event sees every change that was acknowledged before it was sent, and a key never goes back.
Only the winners below were built.

This is now the rule for gaps and for feature level 2. [Cuts and turns](cuts-and-turns-for-lookups.md) have replaced it elsewhere.

## Which time
| option | verdict |
| --- | --- |
| Always the event's timestamp. | A slow clock, or a sender's own timestamps, would miss changes with no fault. |
| `RowChoice`'s rule as it is. | It lets a clock that is 0.1 s slow miss a change, and stops a calm job whose senders linger. Both were right before. |
| The latest table for a prompt event, and the timestamp otherwise. | Won. It shares `SourceTime`, `ConfirmedEnds` and `order-join` with `join`. |

## Where old versions are
| option | verdict |
| --- | --- |
| In the job's state. | Each range would store up to 32 MiB, or all would depend on one that does. |
| In memory for as long as some range needs them. | One blocked range would fill the heap. |
| The last 32 MiB of changes in memory, rebuilt from the topic. | Won. It must notice when compaction has taken a version. |

Nearly every compacted topic has gaps, so a gap alone cannot be a reason to ask. The cleaner removes a key's older records first, so a record that survives is the true predecessor of the next, if their keys have the same bytes.
For a key with none, the range's commits hold an offset of the table with the number of rows there and the sum of their offsets. A new worker that comes to the same numbers, and finds no gap beyond, has every later version.

## A key that cannot have both
Behind a `keyBy`, partitions catch up at different speeds, so one key's events come out of order. The row of an event's time is then older than one that the key has seen.
Merging the partitions in order of time would need progress marks and held events, as `join` has. Instead the later table counts.
A range knows the times of its last 4,096 keys. For the others, and after a move, it takes the latest that any may have seen. What is left is [KN4a](../bugs/bug-KN4a-merged-partitions-see-a-later-table.md).

## Timers
A timer in event time sees the latest rows, as `join` counts it as sent when it fires ([KN4b](../bugs/bug-KN4b-timer-in-a-backlog.md)). Its own time would change the results of calm jobs.
A timer in processing time has a time of day, and goes by that.

## Wrong guesses
Where a call's time cannot be known, it gets a later table. An older row, or a sound job that stops, is worse than KN4 was.

**"A range's own events say when its timers were due."** Not if another partition holds the watermark ([BV3](../bugs/bug-BV3-a-window-sees-an-old-table.md)).

**"A key that is over 15 s ahead of its event is worth a question."** That stopped sound jobs after ordinary outages ([BV8](../bugs/bug-BV8-a-lookup-behind-a-key-by-stops.md)).

**"The last event shows how wrong the clock is."** A topic has many senders, and the table has its own ([BV6](../bugs/bug-BV6-a-wrong-clock-in-a-backlog.md)).

**"A record between stages can always carry its source's time."** A partial aggregate has no place for one, and all windows of a backlog got the last price. Events that are behind are no longer combined on the way to a lookup.

**"Any event should see the table of its time."** A function that throws for a missing row would then block for ever, though sending the row had always mended it.

**"A change that arrives long after its timestamp counts from its arrival."** The promise check moves every clock but the senders' on by an hour during an outage, and 145 events then missed a change.
They had gone by their slow timestamps, and the changes by arrival. Such a change now counts from its timestamp, and is in doubt if that is over three minutes old.

## Cost
These are calculated, not measured. Jobs with no broadcast table pay nothing.
- Up to 32 MiB more heap for each table on each worker.
- About 100 bytes in each commit of a range with or before a lookup, and 24 bytes in each record on the way to one.
- Each range that reads an input confirms its end four times a second, and each worker its tables every 5 s. At 320 workers and 960 ranges that is 3,700 questions a second.
- An idle range commits every 5 s while its table changes, so up to 192 commits a second at that size.
- A new topic keeps an hour of changes, which each starting worker reads. At 100 changes of 100 bytes a second that is 36 MB. Kafka's open segment, which is never compacted, may already hold 1 GB.

## Not modelled
No Spin model covers this. The simulator has scripted cases, and six seeds of pauses, kills and moves.
