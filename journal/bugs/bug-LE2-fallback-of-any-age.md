# LE2. A recovered job went back to a snapshot of any age

**Fixed.** If the journal was lost soon after `--recover-job`, `--go-back` used the fallbacks from the last change of the fleet, which could be weeks old. It repeated all results since, or blocked on input that had been deleted and advised skipping that.

A tester suspected it by reading. It showed in the simulator with two stages that keep no state, whose snapshots are never collected.

**Cause.** A new fallback did not make the store's copy of the control log out of date, since they come all the time.

**Fix.** The leader makes a new copy once a minute while fallbacks move. A topic between stages keeps what was read for an hour.
If the store takes no copy for longer, the old fallback is still used. The command then lists its offsets, and the range blocks and skips nothing.

**Test.** `OldFallbacksTest`. `RecoveredFallbacksTest.aRangeDoesNotGoBackToASnapshotThatHasBeenCollected` now has the store refuse copies, so that it still recovers an old one.
