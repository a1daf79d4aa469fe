# KN12a. A correction that has waited can show later ones too

**Open.** If a window's aggregate cannot merge and its records have no codec, a correction that has waited for a slower partition can show later corrections too. The closing and last results are right, and so is the number of corrections.

This is what remains of [KN12](bug-KN12-results-that-depend-on-timing.md). It was first written down as a limit, but a job that keeps up gives other values, so it is a bug.

**How it shows.** A sum closes on 4,001 and then gets the late records 20 and 300. Its corrections are 4,021 and 4,321 in calm, and 4,321 twice if another partition has kept the window open.

**Where.** In a window that is chained behind a `keyBy` with no codec, in one at its source whose key comes in several spellings, and after an upgrade that changes the codec of held records.
A `merging(...)` avoids all three. A codec in `chained(...)` avoids the first.

**Cause.** The window can store neither the record nor a part that it could merge later, so it has only [its total](../decisions/every-window-holds.md#what-a-correction-is-made-from).

**What a fix needs.** A snapshot for each held record, to which every passing record is added. That is quadratic for a busy key, and one call would write all the snapshots, so large aggregates would pass a call's limit and block their range. It was not built.

**Tests.** `LateTurnsTest.aWindowWithNeitherAMergeNorACodecForItsRecordsAlsoAddsOneRecordInEachCorrection` and `RekeyedStageTest.eachOfThemAddsOneRecord` are expected to fail.
