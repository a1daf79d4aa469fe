# GX7. An import's `--start latest` skipped a new table's rows

**Fixed.** `--start latest` reads a table from its start unless the import brings its rows, with or without `--start exported`.

- **How it showed.** An outside test of 304bd8cc0 suspected it. In one run on real processes, 10 of 10 orders got no row, and the job was healthy.
- **Cause.** `ImportCommand.offsetsAt` did not spare tables, as `InputStarts.leavesOut` does for a new job.
- **Fix.** The import looks up each table's start too, and keeps it by stage, since a stream may read the same topic. The job then finds the table unread, and loads it before the stream begins.
  A stream that also makes a table is refused, as in a new job.
- **Why not every table.** An erasure, or a stage of the user's own, would act on the old changes a second time, on top of the imported state. So those start at the end if the import
  has their state. A table for plain joins is always read again.
- **Test.** `ImportIT.anImportAtTheLatestOffsetsLoadsATableThatItLacks`, and `ImportedFieldsTest.latestPassesOverATableOnlyIfItsChangesWouldCountTwice` with the test after it.
- **Cost.** One more request to Kafka for each table.
