# FL1. A backlog of a few seconds can move a quarter of a large job's state

**Open.** Rank 3, broken promise. No answer is wrong.

## How it showed
In [the run with 2 TB](../runs/the-fleet-on-separate-machines.md#getting-there), senders began a burst at different moments. Within seconds, a plan to spread hot ranges
moved 28.8% of the keys. It took four minutes to land, and left workers with 3 to 17 GiB.

## Cause
`Overloads` orders a plan when one worker has been behind for 4 s and others have room. The plan then evens out the whole job by the load of that moment.
Nothing weighs the time that the move will take against the time for which the load has been seen.

## Fix
None has been tried. A rescue could take ranges only from the workers that are behind, and only as much state as lands before their backlog would be gone.

## Test
There is none yet. It needs a simulated job whose partitions begin a burst some seconds apart, with state that takes minutes to move.
