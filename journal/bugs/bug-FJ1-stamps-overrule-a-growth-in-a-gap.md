# FJ1. Across a growth in a gap, a sender's last change loses if its timestamp goes back

**Open** for a sender that has no producer id, or gets a new one across the growth. Wrong answer, while the job is healthy. At feature level 3, as on 47b3386f1, it is right.

## How it showed
It was found in an outside test of 636c15f11. While the job was down, each row changed, the topic grew, and the row changed again with a timestamp 1 s earlier. Every row that had moved kept the older change, in each kind of join and in `topN`. A tombstone with the same timestamp as its row lost too, which is fixed.

## Cause
`RowOrder.stampTellsArrival` believes any timestamp within a gap's wide window. That is the cure of [OD2](bug-OD2-two-writers-leave-a-stale-row.md) for two sound writers, one of which has not heard of the growth. Their log has the same offsets and timestamps, and needs the other row.

## What is mended
A change's mark and its row's note now name its producer. No producer goes back to a lower number of partitions, so two changes of one key by one producer keep the order of their partitions, whatever their timestamps. That is the likely form of this bug: a connector that runs through the stop, and stamps its records with its source's times. It costs 4 bytes in each mark and note, and a comparison for each batch that is read.

## What is left
The script that showed the bug opens a new producer after the growth, and still fails. Its log has a change by producer A in the old partition, and one by producer B in the new partition with an earlier timestamp. Two sound writers leave the same bytes if A has not heard of the growth, and they need A's row. Kafka does not say when a partition was added, so we see no evidence that could part the two. 47b3386f1 chose B's row in both cases. We choose by the timestamps, so that sound clocks get the right answer.

## Test
`OrderOfRowChangesTest.alsoIfItsTimestampsGoBackWithinTheStop` has one producer, and passes. `keepsTheOrderOfAWriterWithNoIdWhoseTimestampsGoBack` is expected to fail.

## A way around it
Leave a controller running while a table grows, or give its topic `LogAppendTime`.
