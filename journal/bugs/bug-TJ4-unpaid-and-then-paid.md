# TJ4. After an upgrade had lengthened an outer interval join, a record was both alone and paired

**Fixed.** Found twice in an outside test of 6e393418f, as TJ4 and TP2. No release has it.

**How it showed.** 100 orders waited for their payments while an upgrade raised the interval from 10 s to 40 s. The payments came after 30 s. Each order was reported as unpaid, and then as paid.

**Cause.** `UnmatchedRecords` reported a record when the timer of the old interval fired, while `RecentRecords` kept it for the new one.

**Fix.** A timer that fires before the present interval has ended sets itself again.

**Test.** `OuterIntervalJoinsTest.aRecordThatWaitsWhenAnUpgradeLengthensTheIntervalWaitsForTheNewOne`.
