# UW1. A held record's dead letter was an internal frame

**Fixed.** It was found in an outside test of 47b3386f1. A re-keyed stage refused a record that had waited for its turn before a broadcast lookup. The letter's value was the binary `SentRecord`, its key was respelt, its headers were gone, and its offset was that of the topic between stages. Under load, 419 of 788 letters pointed at the wrong record. `skip-record --dead-letter` did the same, and `status` named a timer in place of the record.

**Cause.** `DeadLetterWriter` had one path for a record at the head of the input and another for a held one. Only the first took the sender's record out of its frame.

**Fix.** Every letter now passes through the one method that does so. `status` names a held record by the place that its letter would have. The command that skips it still names its timer, since that is the call which is skipped.

**Test.** `HeldDeadLettersTest`.
