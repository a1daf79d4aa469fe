# CT2b. `joinAsOf` loses rows and revives deleted ones if their keys have two spellings

**Fixed** at feature level 4. It takes a table whose time is a field of its values, and a backlog. The job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A sender changed its spelling while the only worker was down, and deleted rows under both spellings, as the manual asks. Of 40 rows that it wrote again, 15 were lost. Of 40 that it deleted, 3 came back. A worker that kept up was right. 9d552cb60 fails too.

## Cause
A tombstone has no value, and so no time. `TableJoin.place` puts it after whatever has reached the join, which is the topic's order only within one partition. Two spellings lie in two partitions, and a backlog delivers one partition after the other.

## Fix
`HeldChanges` keeps a note of each change under its place in event time, and asks `RowOrder` which of them follow a change that arrives. A row that a following tombstone hides is left out. A tombstone goes before the first change that follows it, and undoes only those that it follows. See [the decision](../decisions/the-order-of-a-rows-changes.md#the-other-operators).

Undoing only within one partition would have passed the first tests, and broken a case that was right. A row's time is often a little before its Kafka timestamp, so a row that is written again would be deleted by the earlier tombstone of its other spelling.

## Test
`OrderOfRowChangesTest.AJoinAsOfATimeField`, with a planted bug. One of its tests gives random changes two spellings, and expects what one spelling gives.
