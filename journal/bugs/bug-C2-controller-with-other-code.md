# C2. A controller with other code wrote a "complete" savepoint that held none of the state, or crashed for ever

**Fixed.** Rank 1, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
A controller was restarted with code that a worker would have been refused for, and a savepoint was taken. With one stage fewer, the savepoint was complete and had none of the counts.
With one stage more, every controller crashed again and again. With another input topic, no job could start from the savepoint.

## Cause
Nothing vetted a controller's code, yet the leader walks its own stages to cut a savepoint, to name its inputs and to find a key. Nothing checked that a manifest covered the job.

## Fix
`OwnCode` compares a controller's stages, topics and timers with the layout, and its wiring and keys with every schema in the control log. While they differ, `Standby` follows the log but does not claim it.
The controller logs why, gives that as its answer to `status`, and is not ready, so a rolling restart stops at the first. It checks again at its own claim, since the job may have been created just before.
The formats of state are not compared: a controller holds none, and the old controllers must be able to lead in the middle of an upgrade.

`Savepoint.gap()` checks that a manifest has the stages of its writers, and that its parts cover every partition. A savepoint with a gap fails before it is published, and one that an earlier build published is listed as `unreadable`.

The cost is availability. If every controller has the wrong code, the workers go on, but there is no failover until one has the right code.

## Test
`OtherCodeTest.aControllerWithOtherCodeSaysWhyItDoesNotLeadAndTheRightCodeThenDoes`, with five kinds of other code, and `CatalogTest.aSavepointIsCompleteOnlyIfItCoversEveryKeyOfEveryStage` fail without the fix.
Run again on real processes, the controller refused in all three cases, `status` gave the reason, and no savepoint was taken.

## Attacked
On real processes a controller with another job's code did not lead, but said that it was ready until it had read the log, which is [U5](bug-U5-wrong-controller-ready-at-first.md).
Sound controllers of this build took over from the earlier build's, after all its nodes were killed.
