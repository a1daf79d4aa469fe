# TX5. Sending a broadcast table's rows again stopped a job

**Fixed.** A record that only repeats its key's row stands for that row, though the history has dropped the change.

Found on real processes by a tester. No release had it. 90,000 rows were sent again unchanged. The events came in transactions of 5 s, and so were always a little behind. Both ranges stopped with `join-order`.

**Cause.** The repeats overflowed the 32 MiB of history. A row that was stamped after the event then counted as a change whose predecessor was lost.

**Fix.** Each row knows since when it has had its value, and a lookup goes by that. If the key has records in several partitions, the dropped timestamp may have decided between them, so the job still asks. It also still asks if the row did change.

**Test.** `BroadcastBacklogTest.aRowThatWasOnlySentAgainIsNotLostWithTheChangesThatAreDropped` failed before.

**Cost.** Eight bytes for each row on each worker, and one comparison of values for each change.
