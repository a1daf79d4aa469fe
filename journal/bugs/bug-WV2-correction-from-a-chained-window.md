# WV2. A correction overtook its closing result if its window was chained to a `reduce`

**Fixed.** At feature level 2, `joinAsOf` keeps the order of a window's results also if the window is chained to a `reduce` behind a `keyBy`.

Found in an outside test of ec694b365, as a case that the fix of [TW2](bug-TW2-correction-before-its-closing-result.md) had missed.

**How it showed.** With the table behind, the output had `CORRECTION 11` and then `CLOSED 1`.

**Cause.** A stage had one `Arrival`, the worst of its operators'. The join went by that of the `reduce`, and ignored the window's turns.

**Fix.** Each flow has the `Arrival` of the operator that it comes from.

**Test.** `LateTurnsTest.aCorrectionFollowsItsClosingResultThoughItsWindowIsChainedToAReduce`.

**Cost.** None.
