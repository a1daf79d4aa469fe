# OP3. After some restores, the backlog gets the latest broadcast rows

**Open.** It takes an import that changes a stage's `key_layouts`, or a restore whose code reads one more broadcast table.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A job was stopped, exported, re-keyed as the manual says, and imported with `--start exported`. Kafka stamped all records. 320 of 440 readings got the tariff of the new job's start, up to 32 s later. A plain restore with a second table gave 360 wrong rows in 560, from the table that had not changed.

## Cause
A range keeps one `sinceMillis` for all its tables, and takes what is older for a backfill, which sees the latest rows. `RecordedTables.refresh` sets it to the present if any table is new. In a re-keying import all are, since `ExportedRanges.add` gives the tables' past to the front, which reads none.

## Test
`GapsInTheTicksTest.alsoIfTheNewCodeReadsOneMoreTable` is expected to fail. It passes with the same code. The import has no test of its own.

## A way around it
Add the table by an upgrade once the restored job has caught up. For an import, keep the table still from the stop until then.
