# HL2. A savepoint can have records that wait for their turns

**Open.** It is what remains of the short counts in [OP1](bug-OP1-an-import-loses-held-records.md). A savepoint first brings all partitions to [a common turn](../decisions/a-common-turn-before-a-cut.md), so that no record is in flight. It does not if the job is below feature level 4, or a partition is blocked or more than a timeout behind. Records that wait for that partition are then in the savepoint's state.

A job that starts from the savepoint or from its export finishes them, with the rows of their own time. But the export's counts lack them. And new code that has moved an output between their sender and their stage would write it twice for them, or not at all. To avoid both, take the savepoint while no partition lags. An export has such records if it has the state `join.turns.records`.

| option | why it was not built |
| --- | --- |
| Let them go on, as a drain does | The slow partition's backlog would get later rows, even with unchanged code. |
| Wait for the slow partition | A job that is blocked or overloaded could then take no savepoint, just when it needs one most. |

**Test.** `HeldThroughAChangeTest.aSavepointDoesNotWaitLongAndTheJobGoesOn` is expected to fail.
