# HL2. A savepoint can have records that wait for their turns

**Open.** It is what remains of the short counts in [OP1](bug-OP1-an-import-loses-held-records.md). A savepoint first brings all partitions to [a common turn](../decisions/a-common-turn-before-a-cut.md), so that no record is in flight. It does not if the job is below feature level 4, or a partition is blocked or more than a timeout behind. Records that wait for that partition are then in the savepoint's state.

Before the common turn, a test of 70efaf292 on real processes showed this with no partition behind (FT1): new code lost 44 results, and the way back wrote 40 twice. That script now passes.

It also shows in calm if the flow that looks up is the table of a `join`, since the common turn must leave that source running. In an outside test of 809701207 (FC2), each savepoint of such a job had 5 to 20 of these records. New code lost 20 results, and the way back wrote 10 twice. And if the leader changes during `savepoint take --stop`, after the first stage has stopped, the new one skips the common turn. A job with two inputs then saved 168 such records (FC5). No test has either shape yet.

A job that starts from the savepoint or from its export finishes them, with the rows of their own time. But the export's counts lack them. And new code that has moved an output between their sender and their stage would write it twice for them, or not at all. To avoid both, take the savepoint while no partition lags. An export has such records if it has the state `join.turns.records`.

| option | why it was not built |
| --- | --- |
| Let them go on, as a drain does | The slow partition's backlog would get later rows, even with unchanged code. |
| Wait for the slow partition | A job that is blocked or overloaded could then take no savepoint, just when it needs one most. |

**Test.** `HeldThroughAChangeTest.aSavepointDoesNotWaitLongAndTheJobGoesOn` is expected to fail.
