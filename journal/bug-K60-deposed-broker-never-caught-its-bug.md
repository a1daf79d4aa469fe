# K60. `deposed-broker` was made milder, and has never caught the bug that it is for

**Open.** Rank check, weak check. The operations `deposed-broker`, `quota` and `compacted-output` of `tidewater chaos` all passed on 0.1, which is known to go wrong under each, so their passing proves little. Rely on `DeposedLeaderIT`, `QuotaIT` and the simulator for those faults.

## How it showed
It was found by reading, and [the runs on 0.1](operations-in-chaos.md#does-01-fail) show it.

## Cause
`Operations.depose` no longer comes with a quota on fetches, and in at least two runs of three it first moves the journal and the control log off the victim. Its drill requires nothing by itself.

## Fix
Nothing has been tried yet. Run each operation against a build with its safeguard removed, and sharpen it until that build fails. Depose the leader of the journal and of the control log in a drill of its own.

## Test
There is none. The weakness is that a run of several minutes passes on a faulty engine, and no test in CI builds such an engine for real processes.
