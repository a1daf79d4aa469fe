# GX1. A restore onto more partitions forgot a load's pending tombstones

**Fixed.** Wrong answer.

- **How it showed.** Found by reading, and shown in the simulator. The load of a grown table was blocked, since a row's tombstone had expired. After a savepoint, another growth and a restore, the job was healthy and kept the deleted row.
- **Cause.** `StageStart.newParts` left the pending tombstones out. A range that had read nothing from Kafka then counted as new, and took the gap for harmless.
- **Wrong guess.** An ordinary load was suspected first. It blocks, since its restored range has read something and knows no age.
- **Fix.** Each partition keeps the pending tombstones of its saved parts.
- **Test.** `DeletedRowsTest.aSortedLoadThatIsBlockedStaysSoAfterARestore`.
- **Cost.** None at run time.
