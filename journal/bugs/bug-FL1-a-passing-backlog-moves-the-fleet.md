# FL1. A backlog of a few seconds can move a quarter of a large job's state

**Fixed.** Rank 3, broken promise. No answer is wrong.

## How it showed
In [the run with 2 TB](../runs/the-fleet-on-separate-machines.md#getting-there), senders began a burst at different moments. Within seconds, a plan to spread hot ranges
moved 28.8% of the keys. It took four minutes to land, and left workers with 3 to 17 GiB.

## Cause
`Overloads` ordered a plan when one worker had been behind for 4 s and others had room. The plan then evened out the whole job by the load of that moment.
Nothing weighed the time that the move would take against the time for which the load had been seen.

## Fix
A rescue takes only from the workers that are behind, goes by arrivals, and waits the longer the more state it would move.
See [what a plan may move](../decisions/what-a-plan-may-move.md).

## Test
`PassingBacklogTest` in the simulator, and `LocalPlansTest` for the planner at 200 to 320 workers.
