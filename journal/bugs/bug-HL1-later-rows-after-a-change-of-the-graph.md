# HL1. A change of the graph can give a slow partition's backlog later broadcast rows

**Open.** It is the cost of the fix of [OP2](bug-OP2-a-change-of-the-graph-loses-held-records.md). The drain lets held records go on, and their keys never go back to an older table. So what a slower partition has for those keys then sees that table too. Nothing is lost or repeated. To avoid it, change the graph while the job has no lag and the tables are quiet.

**Test.** `HeldThroughAChangeTest.theBlockedSendersBacklogHasTheRowsOfItsOwnTime` is expected to fail.
