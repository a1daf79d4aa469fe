# CH3. A replacing stage read records again

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** 517 of 20,202 orders got two results.
- **Cause.** `latest` was looked up while the dropped stage still read on.
- **Fix.** The drain logs the closing offsets by slice and source. `NewInput` starts no earlier, and `resume` starts exactly there. See [the closing cut](../decisions/the-closing-cut.md).
- **Test.** `ClosingCutTest.aStageThatReplacesAnotherReadsNothingAgain`.
- **Cost.** One position for each range of a replaced stage, once, in the control log.
