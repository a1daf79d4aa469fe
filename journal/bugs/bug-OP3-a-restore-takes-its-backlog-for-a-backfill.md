# OP3. After some restores, the backlog gets the latest broadcast rows

**Fixed**, for a second table from feature level 4. It took an import that changes a stage's `key_layouts`, or a restore whose code reads one more broadcast table.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A job was stopped, exported, re-keyed as the manual says, and imported with `--start exported`. Kafka stamped all records. 320 of 440 readings got the tariff of the new job's start, up to 32 s later. A plain restore with a second table gave 360 wrong rows in 560, from the table that had not changed.

## Cause
A range kept one `sinceMillis` for all its tables, and took what was older for a backfill, which sees the latest rows. `RecordedTables.refresh` set it to the present if any table was new. In a re-keying import all were, since `ExportedRanges.add` gave the tables' past to the front, which reads none. Undoing the re-keying dropped it too.

## Fix
A table that is added, filled again or mended beside others gets a time of its own, and raises the keys' floors only for itself. An import gives the record of the lookups to the stage that makes them.

Keys change partitions in such an import, so all get the highest floor of any, as in a restore with another number of partitions. Export a job whose partitions are level.

## Test
`GapsInTheTicksTest.alsoIfTheNewCodeReadsOneMoreTable`, and `ImportedFieldsTest.theyKeepSinceWhenItsLookupsHaveReadTheirTables`.
