# GL1. A kept join kept the rows of an operator that was replaced

**Fixed.** A change is refused if a kept join's table loses one of its operators, as it is if the table loses a source.

- **How it showed.** Found by reading. A table was made by `keyBy` and `reduce`. With that operator under a new name, the change was accepted, and nothing would ever have replaced the old one's rows.
- **Cause.** `GraphDiff.staleRows` compared only the stages that read inputs.
- **Fix.** It compares the stages between those and the join too. The refusal says to rename the join and its table's sources, and to read those from the start.
- **Test.** `GraphDiffTest.norThoseOfAnOperatorThatIsGone`, which follows that advice.
- **Cost.** Such a table is read again. Nothing at run time.
