# UN5. A joined table's `changes()` went on past the time of `--until`

**Fixed.** Wrong answer (P20). No release has it.

## How it showed
Found in two outside tests of 4d68e1e61, with no fault. A table had two changes before the end and three after it. A count of its `changes()` gave 2, but 5 as soon as the table was also that of a `join`, of a `joinAsOf`, or the right side of a join by foreign key.

## Cause
`Until.needsEveryRow` spared any table that a join waits for, whatever else read it. The same test left out the refusal of tombstones without a time, and offsets that name no topic. The fix of [UN1](bug-UN1-a-table-of-two-times.md) had been tried only on tables with one reader.

## Fix
A stage knows whether its changes are taken as events (`Stage.showsChanges`), also through a join of tables. Such a table ends as a stream does, for all its readers.

| option | against |
| --- | --- |
| Refuse such a job | A fee for each change of plan, beside usage that is priced by plan, is an ordinary job. |
| Give the join every row, and end only the branch of `changes()` | Without event time a stream ends at an offset, so a stage would need two ends. The changes of a join of tables are in a later stage, and could not be ended at all. |
| **End the whole table** | A plain `join` sees the rows of the end's time, where without `changes()` it sees the latest. |

A table gets all its rows only because compaction may have removed the earlier ones. That reason does not hold here: a table whose changes are read blocks at such a gap, even in a new job.

## Test
`EndedJobsTest.aTableWhoseChangesAreReadEndsAtTheTimeWhateverElseUsesIt` has five kinds of second reader, and four tests follow it. The twins do not read `changes()`.
