# TA3b. A change of leader in a failover made the borrowed spares exit

**Fixed.** Found in an outside test of d566e0a1f, on real processes, as TA3. No release has it.

**Cause.** Which spares are borrowed is known only to the leader. The next one found too many workers, and dismissed the extra ones. The job then had no spare for its next failure.

**Fix.** A worker that is one too many becomes a spare, since nobody asked for a smaller job. So do those that the last plan released after a failover had landed.

**Test.** `SharedFailoverTest.WithManyKeysInUse.alsoIfTheLeaderDiesMeanwhile`.
