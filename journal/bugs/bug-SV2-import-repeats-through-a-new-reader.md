# SV2. An import let a new reader repeat a topic's records

**Fixed.** With `--start exported --start earliest`, an import refuses a new stage that would give an output of appends, or a kept stage, records that it has had.

- **How it showed.** Suspected by reading. An import in a unit test then accepted a second reader that took over the output, and a renamed reader that fed a kept stage from offset 0.
- **Cause.** The import told `GraphDiff` of no outputs and no starts.
- **Fix.** It passes on the export's `outputs`. An export does not say which input led to which, so any may have. A file of offsets in place of `earliest` is taken at its word.
- **Test.** `ImportedFieldsTest.aSecondReaderOfATopicCannotTakeOverAnOutput`, and the test after it.
