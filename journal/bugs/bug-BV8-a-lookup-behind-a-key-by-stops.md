# BV8. A broadcast lookup behind a `keyBy` stops after an outage

**Fixed.** A key that has seen a later broadcast table keeps it, and the job does not ask.

Found on real processes by a tester of the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). No release had it. After both workers had been down for 20 s, every range of the second stage stopped with `join-order`.

**Cause.** By design, the job asked if a key had seen a table that was over 15 s later than its event. Any longer backlog on two partitions leads to that.

**Fix.** The later table counts however much later it is, unless an operator has chosen `--by stamps`.

**Test.** `BroadcastStagesTest.aKeyThatHasSeenALaterTableKeepsItAndNobodyIsAsked` failed before. It replaces the test that expected the question.

**Cost.** Such events see later rows, though none later than in d85756c7 ([KN4a](bug-KN4a-merged-partitions-see-a-later-table.md)).
