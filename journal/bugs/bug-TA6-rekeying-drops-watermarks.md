# TA6. The import that re-keys a stage dropped its watermarks

**Fixed.** `--start exported` gives each range's offset and watermark to the stage's front.

- **How it showed.** Found in an outside test of the fix of [CL13](bug-CL13-spellings-of-a-key.md). After an import by the manual, stragglers closed 30 windows a second time. No release has it.
- **Cause.** `--start exported` was refused for a stage that gains a front, and a file of offsets has no watermarks.
- **A first fix** only named `--watermark` in the manual. That gives every range one watermark, so a partition that was ahead lost its lead.
- **Fix.** The ranges that read a topic go to whichever stage reads it now, with their verdicts, skips and timeless records. The stage behind the front starts at their lowest watermark, and keeps their notes of undeclared state.
  The import that makes a re-keyed stage a checked one had the same fault, and is mended in the same way.
- **Limits.** `--start exported` is still refused for any job that has followed an input to more partitions.
- **Test.** `ImportedFieldsTest.rekeyingAndItsUndoingKeepEachPartitionsOffsetAndWatermark`, and on real processes `KeySpellingsIT.rekeyingByAnImportClosesNoWindowTwiceAndGivesATreeOneState`.
