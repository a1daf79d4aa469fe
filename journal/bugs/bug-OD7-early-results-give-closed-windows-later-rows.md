# OD7. Early results gave the closed windows of a backlog later broadcast rows

**Fixed** by the work that 755f0dbef brought in, which was done before this was reported.

It was found in an outside test of 47b3386f1, on real processes. A window with `earlyEvery` was priced by a broadcast table. After a worker's absence of 40 s, 400 of 500 closed windows had the price of the backlog's end.

**Cause.** The early timer waited for no input and saw the latest table, which became its key's floor.

**Since then.** In one run of the same script on 755f0dbef, all 500 windows have their price.

**Test.** `LaterPricesInABacklogTest.earlyResultsLeaveEachClosedWindowItsPrice`, and those of early results in `BroadcastTimersTest`.
