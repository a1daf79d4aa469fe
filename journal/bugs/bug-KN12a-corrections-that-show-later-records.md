# KN12a. A correction that has waited can show later ones too

**Fixed.** Each correction adds one record, even if the window's aggregate cannot merge and its records have no codec. It needs feature level 3.

This was what remained of [KN12](bug-KN12-results-that-depend-on-timing.md). It was first written down as a limit, but a job that keeps up gives other values, so it was a bug.

**How it showed.** A sum closed on 4,001 and then got the late records 20 and 300. Its corrections were 4,021 and 4,321 in calm, and 4,321 twice if another partition had kept the window open.

**Where.** In a window that is chained behind a `keyBy` with no codec, in one at its source whose key comes in several spellings, and after an upgrade that changes the codec of held records.
The fix found a fourth place: after `skip-record` had given up one correction, each of the others showed the total.

**Cause.** The window could store neither the record nor a part that it could merge later, so it had only its total.

**Fix.** A record with no codec gets a snapshot, to which every record that passes it is added. A changed codec reads the held records by the rule for stored formats. The total serves only the last correction.
[The decision](../decisions/corrections-without-a-codec.md) also lists the cases in which no value can be known, where the call now fails.

**Tests.** `LateTurnsTest.aWindowWithNeitherAMergeNorACodecForItsRecordsAlsoAddsOneRecordInEachCorrection` and those after it, `RekeyedStageTest.eachOfThemAddsOneRecord`, the upgrades in `HeldCorrectionsTest`
and `SkipsInOperatorsTest.theCorrectionsAfterASkippedOneDoNotShowLaterRecords`. The check of twins had compared only a window's last result. It now compares what each result adds, and has the trait `LATE_USES_IN_A_CHAINED_WINDOW`.
