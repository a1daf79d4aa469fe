# BT2. Events can meet a broadcast table whose topic has been created again and is not yet filled

**Fixed.** Every worker waits until a broadcast topic that was created again has stopped growing or grows only slowly, and has as many rows as before or ends with a tombstone.

Found in an outside reading of d85756c7, where every worker took the empty table at once.

**Cause.** The job did not store the topic's id, so only a running worker noticed. That one took a pause of 5 s for the end of the filling.

**Fix.** Commits record the topic's id and its number of rows, so a new worker waits as an old one does (`Refill`). A pause no longer ends the wait of a smaller table: the operator says that it is whole with a tombstone.
To need that word for every refill would stop jobs that follow the docs. So a filling can still be cut short if it pauses for 5 s just after a tombstone, or once it has as many rows as before.

**Cost.** A refill holds the stages up to 5 s longer. The record is [KN4](bug-KN4-broadcast-has-only-latest-rows.md)'s.

**Test.** `BroadcastKeysTest.aWorkerThatStartsBeforeATopicHasBeenFilledAgainWaitsToo` and `aPauseInTheFillingIsNotItsEndButATombstoneIs`.
