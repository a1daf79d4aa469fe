# OX7. A second reader sent a kept stage its topic's whole history again

**Fixed.** Wrong answer.

- **How it showed.** Found in an outside test. A new stage took over feeding a count, and the old reader of that topic stayed for another use. After 11 orders the count was 21.
- **Cause.** `Replacements` looked only at dropped readers, and an import did not ask it.
- **Fix.** An upgrade and an import refuse that. Only a dropped stage has closing offsets, so the refusal advises keeping the old reader in its place, or renaming both and resuming.
- **Elsewhere.** An output of appends could be taken over in the same way: [GX5](bug-GX5-second-reader-repeats-an-output.md).
- **Test.** `GraphDiffTest.aSecondReaderCannotTakeOverAKeptStageUnlessBothResume`.
- **Cost.** None at run time.
