# WV1. With a broadcast table, timers that asked early repeated their requests

**Fixed.** A timer no longer repeats a request, or sends one with an outdated row, because its job reads a broadcast table.

Found in an outside test of 5a6586cd8, which caused it. No release had it.

**How it showed.** Behind `inTimeOrder()`, a backlog of 1,200 events made 2,360 requests.

**Cause.** A timer that runs before it is due gets too early a lookup time. In its turn it was run afresh, and asked again.

**Fix.** A range whose stage reads a broadcast table, or sends to one that does, had no `TimerForesight`. Its early timers now [stop before they need that time](bug-LD3-serial-requests-in-time-order.md#with-a-broadcast-table).

**Test.** `OrderedRequestsTest.noRequestIsRepeatedForALookupInABroadcastTable`.
