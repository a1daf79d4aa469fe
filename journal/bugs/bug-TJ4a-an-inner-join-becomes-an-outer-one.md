# TJ4a. An upgrade to an outer interval join never reported the records that were waiting

**Fixed.** A lead from an outside test of 6e393418f. No release has it.

**How it showed.** By reading. An upgrade from `intervalJoin` to `leftIntervalJoin` only adds a state, and so was accepted. The left records that were waiting then gave no result if they stayed without a partner.

**Cause.** Only an outer side notes which records have had no partner. That cannot be worked out afterwards, since a partner may have been deleted, or never kept.

**Fix.** The upgrade is refused until the operator accepts this with `--same-fields`. A refusal with no such way out would be worse: a join with a new name loses those records' pairs too.

**Test.** `LikeSidesTest.aSideThatBecomesAnOuterOneNeedsAWordForTheRecordsThatWait`.
