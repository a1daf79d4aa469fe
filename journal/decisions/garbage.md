# Deleting what nobody needs

**Problem.** Runs in the store and stretches of journal must be deleted, or both grow for ever. But a move or a split copies nothing there: it passes on a
lineage, so several ranges on several workers may need one run, and the worker that wrote it may be dead.

One collector comes from the design. The other options were set down afterwards, by reasoning: none was built.

| option | why not |
| --- | --- |
| a worker deletes what its merge has replaced | After a split, another range still names that run. |
| each new owner uploads its own copy | A rescale would upload all that it moves, and a failover could not wait for that. |
| count references | Each count is a write that must be fenced, and a crash between an upload and its count leaks a file. |
| delete what is old | An idle range's runs are old, and safety would rest on clocks. |
| **the controller marks and sweeps, from the checkpoints that workers report** | See the price below. |

[The protocol](../../docs/protocol/store.md#garbage) has the rules. Three of the eight [holes in its first draft](model-checking.md) were here.
Three [planted bugs](planted-bugs.md) delete too early, and `chaos` checks that the store and the journal level off.

**The price.** Nothing is deleted without a controller, or while any worker has yet to report. Each round lists the whole store, which
[we expect to hurt](../runs/earlier-scale.md#calculated-what-breaks-first-at-ten-times-that) at thousands of workers.
