# KV4. An import took a new join on a table that had been read

**Fixed.** An import with a second `--start` refuses a new join that would lack its table's rows, and says how to read them again.

- **How it showed.** Found in an outside test of recent fixes. 20 of 20 orders got no row.
- **Cause.** TU2's fix started every new stage empty, with no check of the graph.
- **Fix.** `GraphDiff.obstacleToImport` applies an upgrade's refusal of missing rows. See also [OX3](bug-OX3-import-gives-a-join-another-table.md).
- **Test.** `ImportedFieldsTest.aNewJoinMustReadItsTableAgainUnderAnotherName`.
- **Cost.** None at run time.
