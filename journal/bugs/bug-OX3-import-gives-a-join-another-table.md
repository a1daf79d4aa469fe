# OX3. An import let a kept join go on with another table's rows

**Fixed.** Wrong answer.

- **How it showed.** Found in an outside test. A join kept its name and got another table through an import with `--start exported`. Up to 10 of 10 orders got a row of the old table.
- **Cause.** `GraphDiff.obstacleToImport` asked only about missing rows, and ran only with a second `--start`.
- **Fix.** Every import from exported offsets is asked about missing and stale rows, as an upgrade is. A stage that was renamed in the files is taken to be unchanged.
- **Limit.** An import may still connect two exported stages whose watermarks differ. In the one run of that, the later stage blocked on a late record.
- **Test.** `ImportedFieldsTest.aKeptJoinCannotBeGivenANewTableButANewJoinCan`, and the one after it.
- **Cost.** None at run time.
