# CH5. Held events were late in a new window

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** A range blocked after a job with a join gained event time.
- **Cause.** The drain stopped the table before the stream, and took "has read its topic" for "has finished", so the join still held events at the change. They held no watermark back.
- **Fix.** `DrainPlan` stops the stream first, and the table only once the join holds nothing. See [the closing cut](../decisions/the-closing-cut.md).
- **Test.** That of CH1, and `GraphDiffTest.aKeptJoinMustBeEmptiedOnlyIfNewCodeCouldNotFinishItsEvents`.
- **Cost.** That of CH1.
