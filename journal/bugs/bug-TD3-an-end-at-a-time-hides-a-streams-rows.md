# TD3. A job that ends at a time lost the rows of a compacted table that was made with `asTable()`

**Fixed.** Found in an outside test of d566e0a1f, on real processes. No release has it.

**How it showed.** Ten of 20 customers had changed after the end's time, and Kafka had removed their old versions. Their flow also went to an audit topic before `asTable()`. Half of the uses were joined with no row, and the job exited with 0.

**Cause.** Such a source is a stream too, so it passes over its records from the end's time on. The guard against gaps looked only for replacements behind the end's offset, and these lay before it.

**Fix.** A source that feeds a table and passes over later records stops at every gap. The removed row cannot be known, so there is no right answer to give. Ending at offsets still works.

**Test.** `EndedTablesTest.aStreamThatFeedsATableStopsAtAnyGapIfTheJobEndsAtATime`.
