# C9. A job that was restored on other partitions could not start once its unused savepoint was deleted

**Fixed.** Rank 2, outage and lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
The controller had rewritten all state for the new partitions, and the savepoint was rightly shown as unused and deleted. A controller that started before the first `rescale` then exited, every time.

## Cause
Until the first plan every new leader insisted on claiming a whole savepoint, even if the job had none of its runs.

## Fix
A leader claims the savepoint only if one of the job's starting checkpoints has a run of it. This costs nothing, and also frees a job that is already in that state.

## Test
`StopAtSavepointTest.aJobOnMorePartitionsNeedsItsSavepointNoLongerEvenBeforeItsFirstPlan` fails without the fix. The first reproduction, given `--stop` and its `rescale`, now ends with every result right.

## Attacked
On real processes a job went from four partitions to six, its savepoint was deleted, and its controller was restarted twice without `--from-savepoint` before the first plan. Every result was right.
