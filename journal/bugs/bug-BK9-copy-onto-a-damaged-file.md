# BK9. `savepoint copy` reported success for an unusable copy

**Fixed.** Found in an outside test of d85756c7.

**How it showed.** `copy` exited with 0, and `verify` of the copy with 1.

**Cause.** `SavepointCopy` took over shared files unread, and returned at once for a copy that was listed as complete.

**Fix.** It reads every file of the copy, and sends a damaged one again, which also mends the earlier copies that share it. It refuses if the target has another savepoint under that id.

**Test.** `SavepointCopyTest.aCopyMendsTheDamagedFileThatItShares`.

**Cost.** Every copy reads the whole savepoint from the second store. It still sends only new files.
