# GX7. An import's `--start latest` skips a new table's rows

**Open.** In `savepoint import`, `--start latest` also passes over the rows of a table that the export lacks, so its join finds none. Give the second `--start` a file of offsets, with that table at its earliest.

- **How it showed.** An outside test of 304bd8cc0 suspected it. In one run on real processes, 10 of 10 orders got no row, and the job was healthy.
- **Cause.** `ImportCommand.offsetsAt` does not spare tables, as `InputStarts.leavesOut` does for a new job.
- **Left to try.** No fix has been tried. The import should start such a table at its earliest, and mark it as unread.
- **Test.** There is none. It needs a broker, and was found too late for that.
