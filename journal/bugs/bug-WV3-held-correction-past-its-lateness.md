# WV3. A held correction got a turn beyond its allowed lateness

**Fixed.** `joinAsOf` gives a window's correction the row of its time, however far the watermark moves in one step.

Found in an outside test of ec694b365, which caused it. No release had it.

**How it showed.** One partition was behind, and then moved the watermark by more than the lateness. The join gave `CLOSED 1 old` and then `CORRECTION 11 new`. A second window behind the join blocked its range.

**Cause.** A held record's result took the stage's watermark for its turn. In a timer's call that can be any distance past the timer. The join held the result until then, and had deleted its row.

**Fix.** The turn is the watermark that the record waited for.

**Test.** `LateTurnsTest.aHeldCorrectionGetsTheRowOfItsTimeThoughTheWatermarkLeapsPastItsLateness`.

**Cost.** None.
