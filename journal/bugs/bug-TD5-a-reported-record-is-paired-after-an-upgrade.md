# TD5. A record that had just been reported as alone was paired after an upgrade

**Fixed.** Found in an outside test of d566e0a1f, on real processes. No release has it.

**How it showed.** An outer interval join had just reported 100 orders as unpaid when an upgrade raised its interval from 10 s to 30 s. All 100 then gave a pair too.

**Cause.** The fix of [TJ4](bug-TJ4-unpaid-and-then-paid.md) covered only the records that still waited. A reported one stayed in `RecentRecords` until its sweep, which then went by the longer interval.

**Fix.** The report deletes it there. That costs one more write for each record without a partner.

**Test.** `OuterIntervalJoinsTest.oneThatWasReportedJustBeforeIsNotPairedAsWell`.
