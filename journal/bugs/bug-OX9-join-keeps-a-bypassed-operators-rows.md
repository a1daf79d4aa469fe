# OX9. A kept join went on with the rows of an operator that no longer fed it

**Fixed.** Wrong answer.

- **How it showed.** Found in an outside test. A join's table no longer passed a `reduce`, whose stage stayed for another output. 10 of 10 later orders got the row of that `reduce`.
- **Cause.** `GraphDiff` asked whether the operator's stage was dropped, and not whether it still fed the table.
- **Fix.** An upgrade and an import refuse the change. If the stage stays, they advise a new join with a second reader of the table.
- **Test.** `GraphDiffTest.norThoseOfAnOperatorThatStaysForAnotherUse`.
- **Cost.** None at run time.
