# OR2. A join by arrival took a key back to an earlier row

**Fixed.** By arrival, an event sees every change that an earlier event of its key has seen.

It was found in an outside test of 9d552cb60. With `linger.ms=1000`, 20 of 15,784 results went back when the worker was killed three times, and 3 of 8,690 when it was not.

**Cause.** Each event chose its row by itself. The first of a lingering batch is plainly stamped too early, so it saw every change that may have come before it. The last has a sound stamp, and went by that.

**Fix.** A key's state already says which changes all of its coming events arrived after. By arrival, each event now moves that point up to what it has seen. The point is stored, so it holds through moves and savepoints, and no format has changed.

**Behind a `keyBy`** that point must not move. A key's events then come from several partitions, and one that reaches the join later may have reached Kafka much earlier. It would get a row from its future whenever its partition was behind.
So at feature level 3 each event carries a source mark while the join goes by arrival, and `SenderFloors` keeps a floor for each key of the input. It costs 24 bytes for each record.
A mark names its key by a hash of 31 bits. So that no collision can touch a job with sound senders, only an event that sees a change with a later stamp than its own leaves a floor. If a key's own stamps go backwards in a backlog, they still decide there.
The first version blocked an input that had grown and has no event time, since such a range could not give a record's generation. 12 of 60 seeds of `GROWING_JOINS` showed that.

**Where it does not apply.**
- In a join by stamps or with no answer. An event that was held up must get the row of its time there, whatever came before it.
- In a gap, and so in any backlog below feature level 3. See [TB6](bug-TB6-an-early-stamp-spoils-a-backlog.md).
- To a backfill and to what a timer emits, whose stamps do not say when they were sent. Nor to events that a broker has stamped, whose stamps are their arrival.

**Test.** `JoinOrderTest.byArrivalNoBatchOfALingeringSenderGoesBackToAnEarlierRow` and `byArrivalAKeyInABacklogDoesNotGoBackToAnEarlierRow` failed before. `JoinOrderBehindAStageTest` has the cases behind a `keyBy`.
