# LE3. A broadcast table that loaded across an election kept a deleted row

**Fixed.** One worker then gave its calls that row for as long as it ran, and the job called itself healthy.

A tester suspected that the cleaners of a partition's replicas, which run at different times, could defeat the test of a gap's age. For keyed tables they do not: no replica removes a tombstone
sooner than its retention after the append, and a load notes the older tombstones that it needs ([JB1](bug-JB1-deleted-rows-skipped.md)). `DeletedRowsTest` and the simulator's tables elect cleaned and uncleaned replicas in the middle of loads.
Broadcast tables have a reader of their own, and the same election showed the bug there in the simulator.

**Cause.** `TableReader` read a row from a replica that still had it, and went on in one that had lost both the row and its old tombstone.

**Fix.** It reads the topic again if another leader shows a gap before the end that its first read saw.

**Test.** `BroadcastElectionTest`.
