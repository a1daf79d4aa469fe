# TP4. An erasure that is added to a running operator trips over its table's old tombstones

**Open.** After an `upgrade` the range blocks. After an import, a key that was deleted and created again long ago **loses its state**.

## How it showed
It was found in an outside test of 6e393418f, on real processes, as TP4 and TP6. A count behind a `keyBy` gained `erasedBy(customers)`, and that table had one tombstone from before the job's watermark.

- By `upgrade`, the range blocked in 3 of 3 runs, and its message blamed a remedy or a timer.
- By export and import with `--start exported --start earliest`, a customer who had signed up again before her 100 uses was erased. Her count went on with 1, in 2 of 2 runs.

## Cause
The table's whole history lies behind the watermark of the stage that it now feeds. In a change of the graph, `InputSurvey` gives the new input `loadsVersions`, so its changes keep their own times, and `Route.requireOnTime` refuses them. In an import they are late, so each tombstone counts just after the watermark, and the row that followed does not undo it.

## What a cure needs
Turning the first path into the second would turn a stop into a loss. Such a first load should erase just the keys whose last change is a tombstone. For that, the table must also send its other changes while it loads, and `Erasable` must let them cancel a waiting erasure until the load has ended. An ordinary late tombstone must not be cancelled so, which takes a flag in its mark, at feature level 4.

## Test
`AddedErasureTest.alsoIfSheWasDeletedAndSignedUpAgainBeforeHerFirstUse` is expected to fail. It takes the first path, and would also fail on the second's loss.

## A way around it
Give the table a new topic with its present rows only.
