# CH2. Held events were decoded with a new codec

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** 724 of 131,297 results had amounts that nobody sent.
- **Cause.** The drain stopped the table before the stream, and took "has read its topic" for "has finished", so the join still held events at the change.
- **Fix.** `DrainPlan` stops the stream first, and the table only once the join holds nothing. See [the closing cut](../decisions/the-closing-cut.md).
- **Test.** `ClosingCutTest.theStreamOfAKeptJoinMayChangeItsCodec`.
- **Cost.** That of CH1.
