# FC3. A leader that dies in a savepoint can stop a job for several timeouts

**Open.** It costs time, and nothing is lost. It came with [the common turn](../decisions/a-common-turn-before-a-cut.md), so it needs feature level 4 and a broadcast lookup behind a `keyBy`.

## How it showed
It was found in an outside test of 809701207. A job had seven stages, one controller and a `failure-timeout` of 3 s. The controller was killed 0.35 s into a savepoint, and no result came for 24.3 s.

## Cause
`CommonTurn.round` limits the sources for one timeout for each stage, and one more, so that the limit outlasts the whole cut. A cure would have each step of the cut renew a limit of one timeout.

## Test
None yet.

## A way around it
Run a standby controller. A leader at another address lifts the limit.
