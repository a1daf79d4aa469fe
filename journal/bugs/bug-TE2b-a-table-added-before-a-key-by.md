# TE2b. A restore that adds a lookup before a `keyBy` gives the lookups behind it later rows

**Fixed** from feature level 4. It is what the fix of [OP3](bug-OP3-a-restore-takes-its-backlog-for-a-backfill.md) had left. 47b3386f1 has it too.

## How it showed
It was found in an outside test of 00a6ff5ef, on real processes. A job was stopped at a savepoint, and restored with code that also looks a second table up before its `keyBy`. 390 of 1,196 events and 126 of 180 windows got later rows of the first table, by up to 42 s.

## Cause
A range keeps the time at which it began to read its tables, and takes older records for a backfill. If none of its own stage's tables went on from before, it began anew. But the range of an input also chooses the cuts of later stages' tables by that time.

## Fix
A range that sends to later lookups keeps its beginning. Its own new table gets a time of its own, as one does that is added beside others.

## Test
`GapsInTheTicksTest.alsoIfItReadsThatBeforeAKeyBy`, which has a planted bug.
