# TG5b. A join that an upgrade adds or replaces gives its backlog no row, if that row is deleted later

**Fixed.** Wrong answer with no fault, while the job was healthy. 47b3386f1 has it too.

## How it showed
It was found in an outside test of 00a6ff5ef, on real processes. A job was behind, and its join was replaced as the manual says. 204 of 1,020 events were joined with no row, though each had had one when it was sent. The other events got exactly the row of their time.

## Cause
A table's load leaves out the rows that are deleted before its end, since a new job's backfill sees only the latest rows. A stream that a change of the graph keeps is no backfill.

## Fix
Once the graph has changed, a load leaves nothing out. The tombstones are then guarded against compaction, as for a table that shows its changes.

## Test
`AddedJoinTest.aUseOfTheBacklogGetsARowThatWasDeletedAfterIt`, with a planted bug.
