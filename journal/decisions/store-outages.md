# Riding out an outage of the store

## The problem
The whole job stopped after about 50 s without its store. A worker kept every unflushed commit in memory, and stopped at twice `snapshot-journal-bytes`, though the journal was durable and the disk had room.

## Options
Only the last was built.

| option | why not |
| --- | --- |
| a higher limit in memory | Fifteen minutes of the metering job are 1.25 GB a worker. |
| checkpoints that name local files | Committed state would no longer survive the loss of the disks. |
| spill, and flush again from the journal later | Each range would read its worker's whole journal, all at once across the fleet. It is kept only for a spill that is damaged. |
| **spill, merge the spills locally, and upload them later** | No format changes, and the store gets only the newest value of each cell. |

A checkpoint lists one span for each spill, and not one for the whole outage, because a new owner holds a span in memory.
Once the store is back, the budget shrinks to twice the backlog, so that a worker which outruns its uploads feels backpressure again. That alone [never ended such a backlog](../bugs/bug-TV2-backlog-that-never-ends.md), so moves do not wait for one.

## What it costs
A range that changes owner during a long outage stands still until the store is back and its spans are replayed. So the job makes no moves of its own while a worker has a backlog.
For the same reason, a worker that has only paused is given a minute. Letting a fenced worker serve its files would do better, and is not built.
