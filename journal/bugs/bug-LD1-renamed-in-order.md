# LD1. Renaming a step behind inTimeOrder lost its waiting events

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** None of 100 held events got a result.
- **Cause.** `--drop` deleted them with the state, and nothing had asked whether there were any.
- **Fix.** The workers report whether such a stage has timers in event time, before the job pauses and again once the stage has stopped. If so, the change is refused without `--drop STAGE:held`. See [the closing cut](../decisions/the-closing-cut.md).
- **Test.** `ClosingCutTest.aStageThatHoldsRecordsForTheWatermarkIsDroppedOnlyIfThoseAreGivenUp`.
- **Cost.** Dropping a busy window takes one more option. Any timer in event time in such a stage counts, even one that only clears up.
