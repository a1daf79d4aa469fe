# HL1. A change of the graph can give a blocked partition's backlog later broadcast rows

**Fixed** from feature level 4. It was what remained of the cost of the fix of [OP2](bug-OP2-a-change-of-the-graph-loses-held-records.md). Nothing was lost or repeated.

## Cause
The drain lets held records go on, and their keys never go back to an older table. So what a slower partition has for those keys then sees that table too. The leader prevents that by bringing all partitions to [a common turn](../decisions/a-common-turn-before-a-cut.md) first. But it left that out if a range was blocked or had lost input, since the new graph might be the cure.

## Fix
The change waits for such a range as for a slow one, and `status` says to mend it first. No order of steps gives the right answer while it is blocked:

| the held records go on | and so |
| --- | --- |
| before the blocked ones, under the old graph | The blocked ones get later rows, or their keys go back to an older table. |
| after them, under the new graph | They pass the old sender and the new receiver, which was OP2. |

**Cost.** If the table has changed since the range blocked, the new graph can no longer be its cure. The operator first mends it by an upgrade that keeps the graph, by `skip-record` or by `reset-input`. While the table is quiet, nothing waits.

Below level 4 no worker can be asked for a common turn, so raise the level first. [The leads](leads.md) keep a third case, which no test has shown.

## Test
`HeldThroughAChangeTest.theChangeWaitsForABlockedSenderTooWhoseBacklogHasTheRowsOfItsOwnTime`, which has a planted bug, and `whileTheTableIsQuietTheNewGraphMayBeTheCure`.
