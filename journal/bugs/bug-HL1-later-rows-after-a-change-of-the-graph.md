# HL1. A change of the graph can give a blocked partition's backlog later broadcast rows

**Open.** It is what remains of the cost of the fix of [OP2](bug-OP2-a-change-of-the-graph-loses-held-records.md). The drain lets held records go on, and their keys never go back to an older table. So what a slower partition has for those keys then sees that table too. Nothing is lost or repeated.

The leader prevents that by bringing all partitions to [a common turn](../decisions/a-common-turn-before-a-cut.md) first. It cannot in three cases:

- A partition is blocked, or has lost input. It would never come as far, and the new graph may be its cure. To avoid later rows, mend it first, by an upgrade that keeps the graph or by `skip-record`.
- The job is below feature level 4. Raise the level first.
- An input feeds the table of a `join`, and also leads to a lookup by another way. It must work on until the join has finished, so a change of the broadcast table in that second can reach some records too early. No test shows this case.

**Test.** `HeldThroughAChangeTest.theBlockedSendersBacklogHasTheRowsOfItsOwnTime` is expected to fail.
