# UN6. Three faults of `import`, `deduplicate` and `--until`

**Fixed.** An outside test had suspected all three by reading, and each showed at the first try. No release has them.

## `import --start latest` read a join's tables again
**Wrong answer.** The import reads a table from its start if only its latest rows are needed, since a plain `join` takes no harm from that. But a join of tables and a table's `topN` publish each change, so their imported rows would have gone back to old versions until the job had caught up.

To start at the end is no better: the changes since the export would be missing for good. So such an import is refused, and told to give `--start exported` or a file. A new join, which has no imported state, still loads its tables.

`ImportedFieldsTest.latestIsRefusedForATableWhoseRowsAJoinOfTablesOrARankingBrings` got the table's first offset without the fix. We did not run a job from that import.

An outside test of b666ecbda then found that the command's own advice led to the same rows. It printed the table's first offsets for a `--start` file, and with `--id` it stopped before the refusal. It now says that those offsets are not for an import that brings such rows. A file of offsets is still taken as given, and no test reads that message.

## An id that still dropped late records could not be read or deleted
Reads and mends hide what has expired by the watermark. Since [US1](bug-US1-late-repeat-charged-twice.md), a late record still sees it. With a day's memory and ten days of lateness, an operator could not let a record of last week be sent again.

Reads by name, scans and mends now find the ids of `deduplicate` for as long as a late record can. Other state with a time to live is hidden as before, since programs that were written for 9d552cb60 rely on that. It has the same limit, which only an import gets around.

`DeduplicationTest.anIdCanBeReadAndDeletedForAsLongAsItDropsLateRecords` and the test after it fail without the fix.

## A bad record from after the end blocked a job
A record that could not be decoded had no time, so it was not passed over. Where the Kafka timestamp is the event time, that now decides. The record still moves no watermark, as in a live job.

These still stop the job, or are dead letters, wherever they lie:

| record | why |
| --- | --- |
| It cannot be decoded, and its time is a field. | It may be from before the end. |
| Its schema is unknown, it comes from the future, or it leaps. | Whether it moves the watermark decides which earlier events behind it are late. |
| It is too large to be read. | The range asks nothing about its time. |

Offsets for the topic keep such records out. `EndedJobsTest.aRecordThatCannotBeReadIsPassedOverIfItsKafkaTimestampIsItsTimeAndIsLater` fails without the fix.
