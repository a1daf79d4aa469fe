# OX8. A new join in a kept stage began with an empty table

**Fixed.** Wrong answer.

- **How it showed.** Found in an outside test. A hand-written join was replaced by `join` under the same name. 10 of 10 later orders got no row.
- **Cause.** `GraphDiff` took a kept stage to have the rows of every source that had fed it.
- **Fix.** The change is refused unless the stage kept the join's rows before. The refusal says how to read the table again.
- **Test.** `GraphDiffTest.aNewJoinInAKeptStageIsToldToReadItsTableAgain`.
- **Cost.** None at run time.
