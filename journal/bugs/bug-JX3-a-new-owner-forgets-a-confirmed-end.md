# JX3. After a failover, a `join` believed a timestamp that the last owner knew to be too early

**Fixed.** A checkpoint holds when its range last confirmed the end of its input, so a new owner asks as the old one would have.

It was part of [KN2a](bug-KN2a-arrival-in-a-backlog.md), which an outside test of d85756c7 found. A worker crashed, a row changed, and then came an event that was stamped before the worker's last commit. It missed the change, and nobody was asked.

**Cause.** The time of the last confirmed end was only in memory.

**Fix.** At feature level 2, commits of a range that reads an input for a join carry an `EndConfirmation`. A new owner dates its unread records by it, and never passes it on as progress.
It has a reading of the progress clock and one of the time of day, and the earlier counts, since either clock may have leapt. A restore, a change of offsets and a new source drop it.

**Test.** `JoinOrderTest.aNewOwnerAsksAboutAnEventThatIsStampedBeforeTheLastOneConfirmedAnEnd` failed before. `aNewOwnerBelievesSoundStampsWhateverItsClockAndTheLastOwners` and `CheckpointTest` guard sound jobs.

**Cost.** About 20 bytes in each such commit, so 20 kB a round at 960 ranges. There is no new commit or request. The questions that [KN2](bug-KN2-old-stamps-in-a-backlog.md) asks after a pause now also come after a failover.

**Slack was tried and undone.** A batch that lingers in its sender for over 0.4 s at the last commit can raise the question too, as the simulator showed. Taking the inherited confirmation for 2 s older avoided that.
But such a sender is already asked about in calm, and a clock that is 2 s slow would have been believed, and have missed a change.
