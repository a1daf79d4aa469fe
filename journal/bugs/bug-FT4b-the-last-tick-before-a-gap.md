# FT4b. If a grown input's backlog runs into a gap, the gap's windows get later rows

**Open, in part.** Wrong answer, while the job is healthy. It is a hole in the fix of [AU1b](bug-AU1b-timers-of-a-grown-input-in-a-gap.md).

## How it showed
It was found in an outside test of that fix, on real processes. An input grew from 2 partitions to 3 and then 5, and all nodes stopped. In 4 of 6 runs, up to 498 of 1,500 windows got rows from the gap's end.

## Cause
The second growth mattered only because the job waited for `follow-input`, and so was behind when it stopped. A record may pass its gate if a tick has it, and the same writer's next tick still lacks the other partition's record. For a record in the last tick before a gap, there is no next one. It lay in no gap itself, so the range did not look for moved keys, and took the other partition's whole gap first.

## What is mended
The range also looks for moved keys if the other record lies in a gap, or surely came over a second later. Nearer records go as they did before.

## What remains
With that, the outside script passed twice. In a third run, on overloaded cores, 24 of one flow's 1,323 windows still had the rows of the gap's end. All were of the one key that had never left its home partition, so that source seems to have run ahead alone. The cause is not traced, and no test shows it. The same history gave no later row in 48 simulated runs with controllers that paused at random. An earlier script seemed to show it, but had only paused its own senders.

## A way around it
Leave a controller running.

## Test
`GrownInputInAGapTest.alsoIfABacklogEndsInTheLastTickBeforeTheGap` failed at two of its three moments, and has a planted bug.
