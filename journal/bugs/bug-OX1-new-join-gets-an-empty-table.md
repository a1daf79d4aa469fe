# OX1. A new join got an empty table if a kept stage followed it

**Fixed.** Wrong answer. No release had it.

- **How it showed.** Found in an outside test of recent fixes. A join and its table's stage were renamed, with an early `--start`. 10 of 10 later orders got no row, and `earliest` was refused.
- **Cause.** `Replacements` followed the table's rows through the new join to the kept stage, and so held the start back. The check for missing rows knew only of `resume`.
- **Fix.** Rows stop at a new join. If a time or a file is held back for another use of the same stage, the join is refused, and told to read its table in a stage of its own.
- **Test.** `GraphDiffTest.aNewJoinMayReadItsTableAgainAlthoughAKeptStageFollows`, and the one after it.
- **Cost.** None at run time.
