# UN1. A job that ended at a time had a table of two times

Found in an outside test of 8038134bc, with no fault. Fixed.

**What happened.** A table with event time went to `Table.to`, `topN` or a join of tables. With `--until TIME`, its rows from after that time were passed over, but its later tombstones counted.
The result was neither the table of that time nor the latest. A key that had been deleted and written again was missing, though both tables have it.

**Cause.** A load hides the rows that are deleted before its end, and that end is an offset. And under a time field a tombstone has no time by which to pass it over.

**Fix.** A stage that needs only a table's latest rows gets them all, as the table of a join already did. The table of an earlier time cannot be had, since compaction may have removed its rows.
A stage that takes every change, with a time field, is refused unless its topic is given offsets too.

**Test.** `EndedJobsTest.aTableHasItsLatestRowsAndNoMixOfTwoTimes`, and `changesWhoseTombstonesHaveNoTimeCannotEndAtOne`.
