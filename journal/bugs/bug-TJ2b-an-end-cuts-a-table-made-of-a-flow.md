# TJ2b. `--until` dropped the rows of an `asTable()` table that was ranked or joined with a table

**Fixed.** Found in an outside test of 6e393418f, as TJ2. No release has it.

**How it showed.** 500 customers were stamped after the end, as in a snapshot. Once the job also ranked them or joined them with another table, 500 of 500 orders got no customer, and the job ended with 0.

**Cause.** `StagePlan.settleTableAmong` took a source for a stream if any reader was not a stream's join with its table. So the time cut it for all its readers.

**Fix.** A reader that keeps tables takes no events, and `Until.loadsRows` counts it. If the job reads `changes()` of such a join, the source still ends as a stream.

**Test.** `EndedJobsTest.aTableThatIsMadeOfAFlowGetsAllItsRowsIfItIsRankedOrJoinedWithATable`.
