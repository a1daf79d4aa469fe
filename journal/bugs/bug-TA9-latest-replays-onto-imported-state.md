# TA9. `import --start latest` replayed a topic onto imported counts

**Fixed.** Imported state counts as having a table's rows in any stage that the table's changes reach.

Found in an outside test of the fixes of [CL13](bug-CL13-spellings-of-a-key.md) and GX7. No release has it.

**How it showed.** A stage with JSON keys took tombstones, and the next stage counted. Its counts of 10 were imported, and one more event gave 21.

**Cause.** The import reads a table from its start unless it brings the rows, and looked for those only in the table's stage and the next. Re-keying had put one more stage between them. State that lay two stages on was missed with any keys.

**Test.** `ImportedFieldsTest.latestAlsoPassesOverATableWhoseChangesHaveReachedALaterStagesState`.
