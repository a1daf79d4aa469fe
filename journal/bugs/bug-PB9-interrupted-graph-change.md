# PB9. After an interrupted change of the graph, `upgrade` said that nothing was changed

**Fixed.** After Ctrl-C in a local cluster's change of the graph, the same `upgrade` finishes it.

## How it showed
Found in an outside test of d85756c7. `upgrade` was interrupted once its guest controller had started. Run again, it waited three minutes and said that nothing was changed, although the new graph ran.

## Cause
`Starter` gave the new workers only the second guest's address and the cluster's own controllers. The leader was the first guest.

## Fix
The cluster's file records each guest's address with its process, and every node that is started is told of all guests that are alive.

## Test
`ChangingGraphIT.aChangeThatWasInterruptedIsFinishedByTheSameCommand`.

## Cost
One optional field in `cluster.json`.
