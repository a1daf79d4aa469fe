# TG2c. A lookup that moves to a running stage gives its backlog the latest rows

**Open.** Wrong answer, while the job is healthy. It is what the fix of [TG2b](bug-TG2b-a-moved-lookup-takes-its-backlog-for-a-backfill.md) leaves, and was found by reading that fix.

## How it shows
An upgrade gives a stage that the job keeps a broadcast table which only another stage has read. That stage takes all that was sent before then for a backfill. So does a new stage to which a new input sends as well ([FT2b](bug-FT2b-a-new-flow-inherits-a-tables-past.md)).

## Cause
Its ranges go on from their own checkpoints, which have no record of the table. The leader can add one only to a checkpoint that it makes itself.

## What a fix needs
The job's layout must say since when each table has been read, and how far its slowest reader has come. That is a new field, which savepoints and exports need too. It would replace `MovedLookups`. It was not tried.

## Test
`MovedLookupTest.alsoIfTheLookupMovesToAStageThatGoesOn` is expected to fail.

## A way around it
Move the lookup while the job has no lag, or by a start from a savepoint.
