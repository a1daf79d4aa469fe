# TZ5. A restore forgets where its gap began

**Open.** After a restore, a `join` that goes by `arrival` can miss a change for an event from a slow clock, even if that event is stamped before the savepoint.

Found in an outside test, in which 211 events of a sender that was 3 s slow missed a change. 9d552cb60 has it too. After a plain outage none missed.

**Cause.** `StageStart.keptParts` leaves out each range's `EndConfirmation`, so the new job cannot tell that such a timestamp is too early.

**What a fix needs.** The confirmation must be carried only where the range goes on in the same topic from the same offset, and through exports.

**Test.** `JoinWindowsTest.soItDoesAfterARestore` is expected to fail.
