# OR1. After `order-join` changed from arrival to stamps, held events got a later row

**Fixed.** A join keeps replaced rows, and notes the ones that it deletes, whatever it goes by.

It was found in an outside test of 9d552cb60. Rows changed while the join went by arrival. It was then told to go by stamps, and 20 of 20 events that were stamped before the change got the new row. The job looked healthy.

**Cause.** What a join kept depended on an answer that an operator can change at any time. There were three such places.
- By arrival, a replaced row was deleted as soon as the stream had passed its change.
- By arrival, a sweep left no note of what it had deleted, so nobody was told that the row was gone.
- By arrival or with no answer, a change with an earlier stamp than its predecessor's deleted the row that the predecessor had replaced.

**Fix.** The first two exceptions are gone. In the third case the predecessor now stays, one millisecond before the change that supersedes it. An event that is stamped in that very millisecond sees the predecessor.

**Test.** Three tests in `JoinOrderTest` failed before: `aJoinThatWentByArrivalHasTheRowOfAHeldEventWhenItComesToGoByStamps`, `itAlsoKnowsWhichRowsItDeletedMeanwhile` and `aChangeWithAnEarlierStampDoesNotCostAHeldEventItsRowBeforeTheJoinGoesByStamps`.

**Cost.** A join by arrival now has the state of any other: three minutes of replaced rows, and one timestamp for each key whose row has changed.
