# TY2. After a crash, a batch that had lingered in its sender stopped a `join`

**Fixed.** A new owner takes the end that its predecessor confirmed for 2 s older than it is.

Found on real processes by a tester of the fix of [JX3](bug-JX3-a-new-owner-forgets-a-confirmed-end.md), which caused it. No release had it. Clocks were sound, and a sender had `linger.ms=1000`. A worker was killed, a row changed, and the join stopped with `join-order`.

**Cause.** Such a sender always holds a batch at the range's last commit. That batch is stamped before the confirmed end, and so disputed every change of the outage.

**Fix.** The inherited confirmation has 2 s of slack, besides the 0.4 s that every sender gets.

**Test.** `JoinOrderTest.aNewOwnerDoesNotAskAboutAnEventThatLingeredInItsSenderAtTheLastCommit` failed before.

**Cost.** Nothing at any size. A clock that is up to 2.4 s slow looks the same, so after a crash it is believed, as in d85756c7 ([KN2a](bug-KN2a-arrival-in-a-backlog.md)). A sender that lingers for longer still raises the question, which `order-join --by stamps` answers in advance.
