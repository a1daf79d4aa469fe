# KV6. A start time is ignored although nothing would repeat

**Open.** If one change drops a topic's stage and adds another that appends to an existing output, an earlier `--start` time is silently ignored, even if the dropped stage never wrote that output. Drop the old stage in a change of its own first.

- **How it showed.** Found in an outside test of recent fixes. 20 of 20 earlier payments never reached the output.
- **Cause.** CH6's fix asks whether the job writes the output. A `JobSchema` does not say which stage writes which.
- **Fix.** None yet. It needs each stage's outputs in a stored format.
- **Test.** `GraphDiffTest.aTopicIsReadAgainForAnOutputThatItsDroppedStageNeverWrote` is expected to fail.
