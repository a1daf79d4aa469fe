# TP4. An erasure that is added to a running operator trips over its table's old tombstones

**Fixed** at feature level 4. After an `upgrade` the range blocks. After an import, a key that was deleted and created again long ago **loses its state**.

## How it showed
It was found in an outside test of 6e393418f, on real processes, as TP4 and TP6. A count behind a `keyBy` gained `erasedBy(customers)`, and that table had one tombstone from before the job's watermark.

- By `upgrade`, the range blocked in 3 of 3 runs, and its message blamed a remedy or a timer.
- By export and import with `--start exported --start earliest`, a customer who had signed up again before her 100 uses was erased. Her count went on with 1, in 2 of 2 runs.

## Cause
The table's whole history lies behind the watermark of the stage that it now feeds. In a change of the graph, `InputSurvey` gives the new input `loadsVersions`, so its changes keep their own times, and `Route.requireOnTime` refuses them. In an import they are late, so each tombstone counts just after the watermark, and the row that followed does not undo it.

## Fix
In a job with an erasure, a change that its table had before the job began to read it has the mark `HISTORY`. Such changes all travel to the erasure, and not only the tombstones. Those that the operator's watermark has passed count just after it, and each replaces the one before. So a key is erased only if it stood deleted at that watermark. An ordinary late tombstone has no such mark, and nothing cancels it.

Making the history late in an upgrade too, and no more, would have turned the stop into the import's loss.

**What stays.** A key that was deleted and created again keeps what it had from before its deletion, since its state cannot be taken apart. An import has no load, so there an old change counts later if it lies behind one from after the watermark.

**The cost.** A new job sends one small record to the erasure for each row that it loads.

## Test
`AddedErasureTest`, with a planted bug, takes the path of the upgrade.
