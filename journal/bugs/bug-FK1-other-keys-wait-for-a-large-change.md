# FK1. A range's other keys wait while a join by foreign key sends a large change

**Open.** One change of the right table that reached 970,000 rows took 5.7 s. Meanwhile that range took no other change, and no row with a new foreign key. Nothing is blocked, and no answer is wrong.

**Cause.** Each page is sent by a timer that is due at once, and such timers come before events. The engine would have to take them and other keys' events in turn; see [the operators' design](../decisions/everyday-operators.md).

**An attempt.** Letting an event win a tie with such a timer, in `TimerClock.before`, passes the test. But the tie lasts only because a simulated call takes no time. By the code, a real worker already lets other key groups' events in. It stops at the first event of the row's own group, and a busy range soon has one, such as a new row that refers to it. So the attempt was undone. A page needs a kind of timer that yields to its own key too, and the test needs such an event.

**Test.** `LargeChangeTest.aChangeOfAnotherRowDoesNotWaitForTheLastPage` is expected to fail. It goes by the order of the results, and not by time: a change of one row that 5,000 refer to is followed by a change of another.
