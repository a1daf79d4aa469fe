# LE5. A leap could be skipped while the range that had gone by it was down

**Fixed.** One partition then had two watermarks. Of 36 events with one time, 15 were late and 21 were not.

A tester suspected that [TV3](bug-TV3-leap-asked-after-a-growth.md) could show with no growth. We stopped that range's worker and the controllers in the simulator, and gave the skip that the new leader's `status` advised.

**Cause.** The leader answers such a question itself once a report shows that another range has gone by the leap. Until the failover had ended it had no such report, and took the operator's answer.

**Fix.** It refuses the skip while a range that reads the partition has no owner at work, or has passed the record. `status` may still advise it for those seconds.

**Test.** `TimeLeapsTest.aLeapIsNotSkippedWhileARangeThatMayHaveGoneByItHasNoOwner`.
