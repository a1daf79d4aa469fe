# FJ1. Across a growth in a gap, a sender's last change loses if its timestamp goes back

**Open.** Wrong answer, while the job is healthy. At feature level 3, as on 47b3386f1, it is right.

## How it showed
It was found in an outside test of 636c15f11. While the job was down, each row changed, the topic grew, and the row changed again with a timestamp 1 s earlier. Every row that had moved kept the older change, in each kind of join and in `topN`. A tombstone with the same timestamp as its row lost too, which is fixed.

## Cause
`RowOrder.stampTellsArrival` believes any timestamp within a gap's wide window. That is the cure of [OD2](bug-OD2-two-writers-leave-a-stale-row.md) for two sound writers, one of which has not heard of the growth. Their log has the same offsets and timestamps, and needs the other row. The records' producer ids might tell the two apart, but the engine does not read them.

## Test
`OrderOfRowChangesTest.alsoIfItsTimestampsGoBackWithinTheStop` is expected to fail. The test before it has the tombstone.

## A way around it
Leave a controller running while a table grows, or give its topic `LogAppendTime`.
