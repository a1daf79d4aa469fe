# KN3. At feature level 0, a pause gave a `join` wrong rows

**Fixed.** Found in an outside test of d85756c7.

48 of the 60 events that were sent while a worker was paused got a wrong row.

**Cause.** Level 0 has no format for how far a join's senders have read, so the join took its two sides as they arrived.

**Fix.** No range of a job with a `join` processes anything at level 0, and `status` reports `feature-level-too-low`. To hold only the join would not do, since its senders would go on writing records that it cannot order.
`up` and `controller` refuse `--feature-level 0` for such a job, and `up` takes a 0 that it remembers from an earlier run for 1. Records that an earlier build had already sent to the join are still taken as they arrive.

**Test.** `JoinAtLevelZeroTest` and `CommandLineIT`. The simulator's `JoinChecker` now checks every row of a job that starts at level 0.

**Cost.** Such a job has no way back to f82a90be, and after an upgrade from that build it waits eight failure timeouts for its level.
