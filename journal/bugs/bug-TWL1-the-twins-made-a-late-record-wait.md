# TWL1. The twins expected a late record to wait where it must not

**Fixed**, in the checker. The engine was right.

**How it showed.** The check of twins said "BROADCAST_LOOKUP misses a change" for the steps `REKEY, PASS, JOIN_AS_OF, BROADCAST_LOOKUP` with allowed lateness and a busy table. With `Trait.firstSteps` set to `REKEY, PASS`, 3 of 30 seeds of `LOOKUP_OF_A_BUSY_TABLE` failed.

**Cause.** `Batch` had every late record wait until all inputs reach the watermark that it met. Behind a `keyBy` and a function, a join [does not do that](../decisions/late-records-take-turns.md#when-not-to-wait), since the function's results must keep their order. The record waits only for its own time, and its lookup rightly sees the table of that earlier moment.

**Fix.** For such a join, `Batch.waitingForItsTurn` goes by the record's own time. That moves both bounds, so the check is as narrow as before. All 30 seeds pass.
