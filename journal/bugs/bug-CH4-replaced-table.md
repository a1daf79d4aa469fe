# CH4. A kept join answered with the rows of a dropped table

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** A key with no row in the new table got its old one.
- **Cause.** The rows are the state of the join, and nothing compared the sources of its table.
- **Fix.** `GraphDiff` refuses the change unless each source is kept or resumed. It also compares the sides of a `connect` by topic, and refuses to replay a renamed input into a kept stage. See [the closing cut](../decisions/the-closing-cut.md).
- **Test.** `GraphDiffTest.aKeptJoinDoesNotKeepTheRowsOfATableThatIsGone` and those after it.
- **Cost.** Such a join needs a new name.
