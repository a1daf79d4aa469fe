# PB9. After an interrupted change of the graph, `upgrade` says that nothing was changed

**Open.** After Ctrl-C in a local cluster's change of the graph, a second `upgrade` can wait three minutes and say that nothing was changed, although the new graph runs.

## How it showed
Found in an outside test of d85756c7. Interrupt `upgrade` once its guest controller has started, and run it again.

## Cause
`Starter` gives the new workers only the second guest's address and the cluster's own controllers. The leader is the first guest.

## What is left
The local cluster should record its guest before it starts it.

## Test
None yet; it needs real processes.
