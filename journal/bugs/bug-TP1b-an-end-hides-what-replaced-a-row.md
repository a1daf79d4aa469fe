# TP1b. A job with `--until` lost the rows of a compacted table

**Fixed.** Found in an outside test of 6e393418f, as TP1. No release has it.

**How it showed.** Ten of 20 rows were updated behind the job's end, and Kafka compacted their old versions away before the job had loaded them. 100 of 200 orders got no row, and the job ended with 0. A table that was named with earlier offsets did the same with no race.

**Cause.** A table passes a gap because the record that replaced a removed one comes later. `BoundedLog` hid that record.

**Fix.** `HiddenReplacements` stops a table at a gap unless compaction cannot have seen anything behind the end. Either nothing is there, or the first record there is younger than `min.compaction.lag.ms`. The lag is recorded at the job's creation,
since otherwise an operator who raised it for a blocked job would let it pass lost rows. It counts as 0 for a table that ends at earlier offsets, whose history of settings is unknown.

**What we did not do.** The rows as of the end cannot be known: a key that appears only behind the end may be new, or may have lost its row. A table could read on to the log's end and take the later rows. But a busy table never
reaches that end, and the ends are fixed at the creation, so that needs another protocol for ending.

**Cost.** A compacted table that is written after the job's creation, and has Kafka's default lag of 0, blocks at its first gap, even one that is old and harmless. A read with a gap costs two more requests if records follow the end.

**Test.** `EndedTablesTest`.
