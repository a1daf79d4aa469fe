# TP3. A change of the graph could read an outer join's side again, and repeat its results

**Fixed.** Found in an outside test of 6e393418f. The case with `connect` is in 47b3386f1 too.

**How it showed.** An upgrade renamed a `leftIntervalJoin` and its orders' stage, with `--start orders=earliest`. It was accepted, and the running output got all 100 orders again as unpaid, though 50 had been paid. An aggregate behind `connect` repeated its results likewise.

**Cause.** Since [CH6](bug-CH6-explicit-start-reads-again.md), `Replacements` took a stage for replayed only if all its senders were, because one side "only fills" a join. That holds for an inner join alone.

**Fix.** An operator names the senders whose records give results by themselves. Reading one of those again counts as a replay. A job's own function may be a join, so it can still be refilled from one side.

**Test.** `GraphDiffTest.oneSideIsReadAgainOnlyIfItGivesNoResultsAlone`.
