# KN12b. With a time field and `idleAfter`, timing decides which records see a table's late change

**Open.** A job that is behind gives a row where one that keeps up gives none. We had called that a choice, but a fault must not change an answer.

## How it showed
It was found in an outside audit of 47b3386f1. A record of the time 50 has no row, and a row of the time 10 is written later. A job that keeps up has already joined the record. One that is behind still holds it, and gives it the row.

## Cause
`joinAsOf` dates a late change back for all the records that it still holds. [KN12](bug-KN12-results-that-depend-on-timing.md) tells of two attempts to end that. Both gave equal answers, and both made a backfill miss the rows of a snapshot that was written after the job began.

## Test
`LateTurnsTest.aJobThatIsBehindGivesTheSameRowsAcrossALateChange` is expected to fail. The test before it asserts today's two answers.

## A way around it
Write the table before you create the job, or leave out `idleAfter`.
