# KV6. A start time was ignored although nothing would repeat

**Fixed.** A stage that replaces another reads again from an earlier `--start` if its topic has never led to the output that it appends to. No release had the bug.

- **How it showed.** Found in an outside test of recent fixes. 20 of 20 earlier payments never reached the output.
- **Cause.** CH6's fix asked whether the job writes the output, and not whether that topic's records had reached it.
- **Fix.** The control log keeps a `Lineage`: which inputs have led to which outputs, in all the code that has been at work. Only a listed pair holds the start back.
  A job from a savepoint or an earlier release has an incomplete list. If that lacks the pair and the job has other inputs, the change is refused, with a way on for either case.
- **Weighed.** Each stage's outputs in `JobSchema` would forget what earlier graphs wrote, and would make equal jobs differ in a rolling upgrade.
- **Test.** `ReadAgainTest`, and `GraphDiffTest.aTopicIsReadAgainForAnOutputThatItsDroppedStageNeverWrote`.
- **Cost.** Two topic names for each pair, in each worker's request to join. Nothing for each partition. An older build skips the field, which leaves the list incomplete.
