# CT2b. `joinAsOf` loses rows and revives deleted ones if their keys have two spellings

**Open.** It takes a table whose time is a field of its values, and a backlog. The job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A sender changed its spelling while the only worker was down, and deleted rows under both spellings, as the manual asks. Of 40 rows that it wrote again, 15 were lost. Of 40 that it deleted, 3 came back. A worker that kept up was right. 9d552cb60 fails too.

## Cause
A tombstone has no value, and so no time. `TableJoin.place` puts it after whatever has reached the join, which is the topic's order only within one partition. Two spellings lie in two partitions, and a backlog delivers one partition after the other.

## What a cure needs
Undoing only within one partition would pass these tests, and break a case that is right today. A row's time is often a little before its Kafka timestamp, so a row that is written again would be deleted by the earlier tombstone of its other spelling.

So a mark needs the Kafka timestamp beside its partition. A change that arrives out of order must take out the held changes that follow it in the log, and place them again behind itself. A row also needs a note of its last change, since that may have been applied before the older tombstone arrives. None of this is built.

## Test
`OrderOfRowChangesTest.AJoinAsOfATimeField`. `keepsItDeletedIfTheTombstoneHasAnotherSpelling` and `findsItUnderAnotherSpelling` are expected to fail. The two beside them have one spelling, and pass.

## A way around it
Change a sender's spelling only while the job keeps up.
