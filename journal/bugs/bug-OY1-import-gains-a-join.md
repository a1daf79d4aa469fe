# OY1. An import let a kept stage gain a join with an empty table

**Fixed.** The import is refused, as an upgrade is.

- **How it showed.** Found once in an outside test of the fix of OX8. A hand-written join became a `join` of the same name, and 10 of 10 later orders got no row.
- **Cause.** `GraphDiff.obstacleToImport` did not ask whether a stage gains a join.
- **Fix.** It now does. Somebody who has put the rows into the files takes out `writers`.
- **Test.** `GraphDiffTest.aNewJoinInAKeptStageIsToldToReadItsTableAgain`.
- **Cost.** None for a running job.
