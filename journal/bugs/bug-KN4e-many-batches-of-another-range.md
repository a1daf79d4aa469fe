# KN4e. After many batches of another range, a timer could see a later broadcast table

**Fixed.** It needed feature level 3 to show, since a timer at level 2 always sees the latest table. No format has changed.

Found by reading the fix of [KN4d](bug-KN4d-a-commit-ahead-of-its-steps.md), and then shown in the simulator.

**Cause.** A range keeps the batches of its partition until it has found their cuts, since other ranges' records raise its watermark too. Batches with none of its own records are in no budget. So beyond 16 of them it let the rest go, and gave them the present cut.
A nearly idle range reads that many in under 100 ms of a backlog, so it took only a table that was slow to answer.

**Fix.** The range reads no further while 16 such batches wait, as it does when its queue is full. The shortcut is deleted. Other ranges of the partition read on without it.

**Wrong guesses.** The first tests passed on the old code. One had only 13 batches. In the others, a read that was under way had brought the change that the range was meant to wait for.

**Test.** `LookupsAfterAGrowthTest.aTimerThatAnotherRangesEventFiresSeesItsRowAfterManyBatchesOfThatRange`. It has no planted bug, since without the limit the answers stay right and only memory grows. The twins' backlogs are too short to reach it.
