# FK1. A range's other keys wait while a join by foreign key sends a large change

**Open.** One change of the right table that reached 970,000 rows took 5.7 s. Meanwhile that range took no other change, and no row with a new foreign key. Nothing is blocked, and no answer is wrong.

**Cause.** Each page is sent by a timer that is due at once, and such timers come before events. The engine would have to take them and other keys' events in turn; see [the operators' design](../decisions/everyday-operators.md).

**Test.** `LargeChangeTest.aChangeOfAnotherRowDoesNotWaitForTheLastPage` is expected to fail. It goes by the order of the results, and not by time: a change of one row that 5,000 refer to is followed by a change of another.
