# BK2. `savepoint translate` printed a wrong offset for a compacted input

**Fixed.** Found in an outside test of d85756c7.

**How it showed.** It printed 10 for 110, and the job on the mirror counted 22 for 12.

**Cause.** `MirrorTranslator` took every gap beside the saved offset for markers of transactions.

**Fix.** Beside a gap, the records on both sides must be neighbours in the mirror too. Records that equal the matched one must be as many in both. Otherwise it refuses, since nothing shows on which side of the offset a removed record lay.

**Test.** `GivenOffsetsIT.anOffsetBesideAGapIsTranslatedOnlyIfTheMirrorHasNothingInIt`.

**Cost.** A few more fetches for each offset. After a gap, the mirror must also have the next record. An offset at a marker with no record left before it is now refused if the mirror has older records.
