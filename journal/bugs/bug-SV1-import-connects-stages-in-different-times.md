# SV1. An import connected stages whose watermarks differed

**Fixed.** An import refuses code in which an exported stage begins to feed another whose watermark is higher.

- **How it showed.** Suspected by reading. An import in a unit test then accepted a source at 100 as a new sender to a stage at 500, whose operators would have refused its next records as late.
- **Cause.** A change of the graph makes this check, and an import made only some of that change's checks.
- **Fix.** Both use `GraphDiff.lateSender`. An import knows the watermarks, so it allows the connection if none of the sender's is lower.
- **Test.** `ImportedFieldsTest.anExportedStageCannotBeginToFeedOneWhoseWatermarkIsAhead`.
