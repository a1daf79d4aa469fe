# C11. After a refused `up --from-savepoint`, a local cluster could never be started again

**Fixed.** Rank 2, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
`up --from-savepoint` on an existing cluster was rightly refused. From then on a plain `up` failed with the same words. N7 is the same bug.

## Cause
`up` wrote its options to `cluster.json` before anything had accepted them, and the next `up` took them over. No option clears a savepoint.

## Fix
An `up` that fails puts the earlier options back. This costs nothing, but the options of a failed `up` must now be given again. It does not cover an `up` that is killed before the refusal,
or a directory that an earlier build left in that state. There, set `savepoint` to `null` in `cluster.json`.

## Test
`LocalClusterIT.comesBackAtAnotherSizeWithEveryWorkersDiskWiped` now meets that refusal before its `up`. In the first reproduction both later starts now succeed.

## Attacked
With the fix taken out, the test in `LocalClusterIT` fails at the `up` that follows the refusal.
