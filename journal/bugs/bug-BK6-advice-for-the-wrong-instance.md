# BK6. Refusals named the wrong instance, and then advised deleting the journal

**Fixed.** Found in an outside test of d85756c7.

**How it showed.** After a lost control log, the advice named an abandoned job of the same name.

**Cause.** `EarlierJobs` advised the first instance by name, and `ControlRecovery` looked at no other.

**Fix.** `JournalOwners` finds the instance whose copy of the control log has the present journal's id, and both refusals name it.

**Test.** `KafkaLossesTest.refusalsLeadToTheJobThatHasTheJournal`.

**Cost.** A controller that refuses reads one copy for each earlier instance at each try.
