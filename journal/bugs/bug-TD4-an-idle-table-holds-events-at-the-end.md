# TD4. With `--until latest`, a `joinAsOf` of a quiet table gave no results

**Fixed.** Found in an outside test of d566e0a1f, on real processes. No release has it.

**How it showed.** A live job joined all of 1,000 orders. With `--until latest` it joined none, and exited with 0.

**Cause.** No partition of such a job goes idle, so the table's watermark stayed at its last change, and the join still held the orders at the end.

**Fix.** At its end, a table with `idleAfter` gets the watermark that it would have had when the job was created. That time is in the control log, so every owner finds the same. A stream's `idleAfter` still has no effect, since it would close windows.

Our first fix made that time a ceiling too, so a table whose rows lie in the future held events back. A test of the fix found that, as FK3.

**Test.** `EndedTablesTest.aTableThatMayGoIdleHoldsNoEventBackAtTheLatestOffsets` and `itsOwnRowsStillTakeItFurther`.
