# BK7. A lost copy of the control log was never replaced

**Fixed.** Found in an outside test of d85756c7.

**How it showed.** The job stayed healthy, and a later `--recover-job` was refused.

**Cause.** `ControlCopies` wrote only after a decision.

**Fix.** `StoreAudit` shows it each listing, and it writes again if the copy is missing or has another length. A flipped bit in the copy is not noticed. A lost note of a stop is not written again, but a copy that is made after the stop has it.

**Test.** `KafkaLossesTest.aLostCopyOfTheControlLogIsMadeAgain`.

**Cost.** No request is added.
